# A write to a file that a guest never reads fails its backup

**Found by:** A model that wrote none of the code, testing recent fixes.

**Kind:** other, a regression

**Showed as:** A running guest's template is renamed aside, and a new one takes its name. A write to the new one fails the backup. A write to the old one is missed.

**Cause:** The backup watched whatever had the name when it began.

**Fix:** A write does not count if the image's reader can be seen, and does not have the written file open. If no reader can be seen, the backup still fails.

**Later:** That fix missed some writes, and has given way to [one rule](../bitmaps-for-one-run.md): any write to a backing file that QEMU has open marks the disk `torn` (`TestAWriteToTheBackingFileThatQEMUHasOpenTearsTheDisk`).

**Test:** `TestBackups`: `a new template is written meanwhile`.

**Cost:** Two searches of `/proc`, only after such a write.
