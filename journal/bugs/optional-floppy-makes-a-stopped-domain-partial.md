# An optional floppy with no file makes a stopped domain's backup partial

**Found by:** A model that wrote none of the code, testing recent fixes.

**Kind:** other, a regression

**Showed as:** A floppy has `startupPolicy="optional"`, and its file is gone. libvirt starts the domain with an empty drive, but each backup exits 3 while it is off.

**Cause:** The fix that saves floppies called a drive empty only if it had no source.

**Fix:** A stopped domain's drive is also empty if its optional file or device does not exist. So it is if a pool says that it has no such volume. A pool that is missing or inactive still makes the backup partial, since the volume may be there.

**Test:** `TestWhichFloppiesAreSaved`, and `TestBackups`: `a floppy`.

**Cost:** None.
