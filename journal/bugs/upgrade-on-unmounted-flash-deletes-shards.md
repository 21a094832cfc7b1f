# An upgraded site that first starts while its flash is not mounted deletes all of its shards within a minute

**Kind** loss

**Status** open

**Found by** a model that wrote none of the code, testing the operator's tools

**Promise** Everything that ab4c962 stored opens whole. A mesh's only site refuses to start empty, and a node never deletes the data of an earlier life of its site.

**Showed as** A mesh's only site is upgraded, its data folders move to flash, and each old `shards/` is passed as a `--disk`, as the deployment guide says. At the first start the data folders are empty, because the flash is not mounted. The site forms afresh, calls itself healthy, and after about 30 s deletes the shards. With the flash mounted again, the confirmed snapshot is lost for good.

**Cause** All three guards miss the files of ab4c962. That release wrote no `last-run.json`, so `checkMounted` and the first test in `whyNotForm` (`internal/node/unmounted.go`) have nothing to go by. `shard.FindVolumes` looks only for volumes, and `checkOwner` looks for `shards/00` only in the data folder. The files name no lineage, so the mover (`internal/site/shard/legacy.go`) copies them into the new lineage's volumes and deletes them, and the keeper then reaps the copies as orphans.

**Right result** Shard files of the first release on a `--disk` stop an empty sole site from forming. A node whose data folder is not the one that they belong to neither converts nor deletes them.

**How to avoid it** Start the new program once on the old data folder and let the conversion end, before you move anything.

**Test** `test/known/operator/upgrade-on-unmounted-flash-deletes-shards.py`
