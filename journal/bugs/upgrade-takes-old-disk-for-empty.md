# An old disk that was mounted late at an upgrade counted as empty for good

**Found by** A model that wrote none of the code, testing the operator's tools.

**Showed as** The node made the `--disk` folder on the root file system and confirmed backups there. Once the disk was mounted, neither the old snapshots nor the new
ones restored.

**Cause** The first release left no list of disks, so every `--disk` was new. The real disk then had no label, and nothing looked for its files.

**Fix** A node that starts on that release's data folder, and sees its shards nowhere, takes no disk for new. They are all `missing` until the shards turn up, or the
operator runs `disk add`. A folder of the node's that has such files is labelled and used.

**Test** `TestAnUpgradeWaitsForTheFirstReleasesDisk`.

**Cost** If the old disk is gone for good at that very start, the new one needs a `disk add`. `disks.json` has three more optional fields.
