# A file that changes on a file server while it is read is saved torn

**Found by:** A model that wrote none of the code.

**Kind:** loss

**Promise:** A file that changes while it is read is read again, or named.

**Showed as:** A file on sshfs was edited on the server. Its copy began in one version and ended in the next, with no warning.

**Cause:** The times after the reading came from a cache.

**Fix:** The times are asked for past the kernel's cache. On FUSE the file is also read again past that cache, and compared.

**Test:** `TestAnEditThatTheTimesHideIsSavedWholeOrNamed`.

**Cost:** Files on FUSE, overlayfs, tmpfs and FAT are read twice, unless the backup has `--trust-times`. NFS and SMB get one more request for each file that is read.
