# An overlay whose storage fails and is mounted again, with no reboot, spoils sectors that the guest never wrote

**Found by:** A model that wrote none of the code, comparing it with release 0.4, which is not affected.

**Kind:** wrong answer, after a disk fault

**Showed as:** A guest writes the first sector of each block. The overlay's file system loses its cache while the host stays up. `image serve` then serves zeros for the rest of a block.

**Cause:** `readTail` took an equal boot ID to mean that the cache had survived. A state in the tail had reached the disk, and its block had not.

**Fix:** A block of zeros is recorded as zeroed, never as written. So a block that only the tail calls written, and that reads as zeros, is lost and keeps its flushed state. Tying the tail to a mount ID was rejected: a server that restarts in a new mount namespace would lose answered writes. A block of which only a part was lost is not recognized, which needs a file system with blocks under 4 KiB.

**Test:** `TestATailThatOutlastsItsBlocksSpoilsNothing` and `TestWrittenZerosAreNotTakenForALostBlock`.

**Cost:** Each written block is compared with zeros. After a crash, the server reads the unflushed blocks once.
