# A disk was saved with old bytes after changes that no bitmap marks

**Found by:** A model that wrote none of the code, using QEMU's tools as an administrator would.

**Showed as:** Backups exited 0 and differed from the disk, night after night, after any of these: a write to a backing file, `qemu-img rebase -u`, a write to a raw data file, and shrinking a disk and growing it again.

**Cause:** QEMU marks only writes through the image itself. The random sample was meant to find the rest, but eight places rarely meet a small change.

**Fix:** A bitmap's name has a hash of the backing files' names, sizes and times. An image with a raw data file keeps no bitmap once QEMU stops, like a raw file.
The sample always has the last chunk of data, which is lost whenever any is cut off. Comparing all holes with the old manifest would prove the same, but its time follows the disk.

**Test:** `TestBackups` in `test/images`, and `TestAnyNightFindsThatTheEndWasCutOff`.

**Cost:** One more chunk is read. Whatever writes to a template, even a backup that stores its bitmap there, costs each linked clone a full read. Backing devices and exports have no time to go by.
