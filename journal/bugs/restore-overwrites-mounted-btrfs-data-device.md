# `image restore` overwrote a mounted btrfs that was a qcow2 image's data file

**Found by** a model that wrote none of the code.

**Showed as** a file's bytes gone from the device, and then exit 1.

**Cause.** The list of mounts gives btrfs a made-up device number, and only the image itself was opened with `O_EXCL`.

**Fix.** A btrfs mount goes by its source, and a data file that is a device is opened with `O_EXCL` too.

**Test.** `TestBackups/a_mounted_data_file`.

**Cost.** None.
