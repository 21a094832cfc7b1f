# Collection fills a small disk that was added to a node

**Found by:** A model that wrote none of the code.

**Showed as:** Nodes with 230 MB in their data folders got disks of 120 MB. After a `forget` and a `gc`, the site refused all backups.

**Cause:** Since [an earlier fix](backup-confirmed-in-data-folders-only.md), collection copies the data folders' live chunks to the disks, and the room that it frees is not used again.

**Fix:** None yet. Add disks that hold all of the node's shards. Undoing that fix, or letting collection write to the data folder, would bring back a loss.

**Test:** `test/known/storage/gc-fills-a-small-added-disk.py`, which is expected to fail.

**Cost:** None.
