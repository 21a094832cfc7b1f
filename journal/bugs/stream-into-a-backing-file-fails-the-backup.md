# QEMU's own stream into a backing file fails a backup

**Found by:** A model that wrote none of the code, testing recent fixes.

**Kind:** other, a regression

**Showed as:** `block-stream` into a middle image starts during `backup --qemu`, which exits 1 though no byte of the disk has changed.

**Cause:** The backup asked once, at its start, which images QEMU may write to. Asking again at the end would not do, since the node is read-only again once the job is over.

**Fix:** A write to a backing file does not count once QEMU has sent an event about a job that is not Meshvault's.

**Later:** That fix missed some writes, and has given way to [one rule](../bitmaps-for-one-run.md): any write to a backing file that QEMU has open marks the disk `torn` (`TestAWriteToTheBackingFileThatQEMUHasOpenTearsTheDisk`).

**Test:** `TestBackups`: `a stream into a backing file`.

**Cost:** None.
