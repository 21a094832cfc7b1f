# `image restore` refused a cut qcow2 file that had been backed up

**Found by** a model that wrote none of the code.

**Showed as** "Bitmap '' doesn't satisfy the constraints".

**Cause.** The list of bitmaps lies at the file's end, and QEMU opens no image whose list is damaged.

**Fix.** The restore then clears the header's autoclear bit for bitmaps, and repairs the image.

**Test.** `TestBackups/an_image_that_has_lost_its_bitmaps`.

**Cost.** None.
