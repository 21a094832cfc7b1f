# On overlayfs, a file that is edited through a mapping is saved torn

**Found by:** A model that wrote none of the code.

**Kind:** loss

**Promise:** A file that changes while it is read is read again, or named.

**Showed as:** The copy began in one version and ended in the next, with no warning. So it was on tmpfs.

**Cause:** Such an edit moves no time there, and steady times were taken for steady bytes.

**Fix:** The file is read twice, and counts as changed if the readings differ.

**Test:** `TestAnEditThatTheTimesHideIsSavedWholeOrNamed`.

**Cost:** Files on FUSE, overlayfs, tmpfs and FAT are read twice, unless the backup has `--trust-times`.
