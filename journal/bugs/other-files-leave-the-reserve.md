# A site of three refused backups if other files had filled a node's disk and left most of its reserve

**Found by:** A model that wrote none of the code, as a lead. The model that looked into it showed it on real processes.

**Promise:** If something else fills a node's disk, backups go on with one spare (docs/runbook.md).

**Showed as:** One node's disk of 600 MB held 5 MB of shards, and another file left 49 MB free. A backup exited 1 with "s0-1 is full", while the other two nodes had gigabytes.

**Cause:** A disk counted as overrun only with under a quarter of its reserve left. Above that, its free space looks the same whoever has taken the rest.

**Fix:** The node notes its room and its shards whenever a disk has plenty of room. A disk that has little is also overrun if shards have taken under an eighth of what it had then. It goes by the most that they have been since, because a collection gives their space back a little later.

**Test:** `TestADiskIsOverrunIfOtherFilesHaveTakenItsRoomAndLeftItsReserve`. The older test of this now counts shards where it says that backups took the room.

**Cost:** None.

**Later:** The note was only in memory, so [a restart could lose it](restart-forgets-who-filled-the-disk.md).
