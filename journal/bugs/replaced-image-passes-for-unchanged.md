# Files in a replaced squashfs image passed for unchanged

**Found by** a model that wrote none of the code, testing the host's commands.

**Showed as** a second backup that held the first image's content, after an image with fixed times was built again and mounted at the same path.

**Cause.** The stamp trusts inode, size and times. In an image the builder chooses them all, and there is no birth time.

**Fix.** `scan.Images` recognises squashfs, EROFS, ISO 9660 and cramfs, and the stamp of their files includes the boot and the unique number of the mount. So does that of a file in an overlay that has no birth time and whose change time equals its time of modification.
The first version read such files every time, which `TestAsAnAdministratorWould/images` refused. With `--ignore-ctime` or `--ignore-inode` the times are still trusted.

**Test.** `TestAsAnAdministratorWould/replaced-image`, for squashfs and an overlay on it.

**Cost.** An image is read again after each mount, and before Linux 6.8 at every backup. One that is mounted through FUSE, or outside Linux, is not recognised.
