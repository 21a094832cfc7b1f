# A restore into a damaged qcow2 exited 0 with wrong bytes

**Found by** a model that wrote none of the code.

**Showed as** a disk that differed from its snapshot.

**Cause.** QEMU put new clusters over some that the restore had compared and kept.

**Fix.** The restore first repairs the image with `qemu-img check -r all`, and refuses if that fails.

**Test.** `TestASavedDisk/is_not_spoilt_by_a_damaged_image`.

**Cost.** One reading of the image's tables.
