# A backup wrote its bitmap over the guest's data in a damaged qcow2

**Found by** a model that wrote none of the code.

**Showed as** exit 0, and wrong bytes in both the source and the snapshot, after a sector of the reference counts was lost.

**Cause.** QEMU puts a new bitmap in clusters that look free.

**Fix.** Every change to a stopped image first passes `qemu-img check`. A damaged image is read whole, with a warning, and is not written to.

**Test.** `TestASavedDisk/is_not_spoilt_by_a_damaged_image`.

**Cost.** Each edit of a bitmap reads the image's tables, about three times a backup. That is 128 MiB for each TiB of data.
