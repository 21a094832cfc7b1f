# `--verify` fails right files if a hard-linked file moved during the backup

**Found by:** A model that wrote none of the code.

**Kind:** wrong answer

**Promise:** `--verify` fails a restore only for what differs from the snapshot.

**Showed as:** Every `restore --verify` of the snapshot exited 1.

**Cause:** The snapshot had three names of a file with two links, and a file with more links than recorded counted as another.

**Fix:** A verification ignores the link count.

**Test:** `TestVerifyPassesAFileWithMoreNamesThanItHadLinks`.

**Cost:** None.
