# A write that bypassed QEMU was missing from every later snapshot

**Found by** a model that wrote none of the code.

**Showed as** exit 0, and a snapshot that differed from the disk, after `dd` had changed one sector of a stopped image.

**Cause.** The stored bitmap was trusted, and a random sample seldom met the sector.

**Fix.** A bitmap counts [for one run of QEMU](../bitmaps-for-one-run.md), and each backup verifies the next thirtieth.

**Test.** `clients/write-past-the-bitmap-is-missed`, `TestThirtyNightsFindAnyUnlistedChange`, and `TestBackups`: `a bitmap lasts for one run`.

**Cost.** A full read after each start of a guest.
