# One node's small disk kept the garbage on all nodes

**Found by** A model that wrote none of the code.

**Showed as** At a site of eight, `gc` freed 6.5 MiB of 307, and the site filled.

**Cause** [An earlier fix](gc-fills-a-small-added-disk.md) copied no pack that had a shard in that node's data folder, which was nearly every pack.

**Fix** Such packs stay only if the site would be full once those nodes are. A node with no working disk does not count.

**Test** `TestOneSmallDiskKeepsNoGarbageAtASiteThatCanDoWithoutIt`.

**Cost** Collection may fill that node's disk. Where packs do stay, `gc` [at first did not say so](gc-fails-beside-small-first-disks.md).
