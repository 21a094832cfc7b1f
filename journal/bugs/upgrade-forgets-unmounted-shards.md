# An upgraded node forgets its old disk if that is not mounted at the first start, and the site reports its snapshots as lost with all disks `ok`

**Kind** wrong answer

**Status** open

**Found by** a model that wrote none of the code, testing the operator's tools

**Promise** With more disks missing than parity covers, repair halts and `status` asks for the disks. Everything that ab4c962 stored opens whole.

**Showed as** Each node had a disk mounted at `shards/`, and is upgraded onto a new `--disk`. The old disks are mounted 15 s late. Within a second each node logs that the old disk "holds nothing that the node needs, and is forgotten". Repair does not halt, `status` shows every disk as `ok`, and the snapshot is reported as lost, with the advice from `gc` to forget it. Mounting the disks changes nothing until the nodes restart. From 64 GiB of data on, repair halts for the size alone, by the code.

**Cause** `openDisks` (`internal/site/shard/registry.go`) registers the missing `shards/` for this very case. But `forgetSpentDisks` takes an absent disk that is not on the command line for spent if no volume is missing, and the first release had files, not volumes.

**Right result** The old disk stays `missing` until its shards are converted or rebuilt, or its loss is accepted.

**How to avoid it** Mount the old disks and restart the nodes. Forget nothing meanwhile.

**Test** `test/known/operator/upgrade-forgets-unmounted-shards.py`
