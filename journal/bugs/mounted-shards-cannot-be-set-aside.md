# A node with a disk mounted at `shards/` could not start afresh

**Found by** A model that wrote none of the code, reviewing the whole.

**Showed as** Once its site had given up the node's history, it ended at every start with "device or resource busy".

**Cause** It set its data aside by renaming each folder, and a mount point can't be renamed.

**Fix** A `shards/` that is busy stays in place, as every `--disk` does.

**Test** `TestADiskThatIsMountedAtShardsStaysWhenTheRestIsSetAside`.

**Cost** None.
