# A qcow2 image whose data file had lost its end was saved with zeros there

**Found by** a model that wrote none of the code.

**Showed as** a backup that exited 0.

**Cause.** `qemu-img check` ignores a data file's length.

**Fix.** The backup compares `qemu-img map` with that length.

**Test.** `TestBackups/an_image_with_a_data_file`.

**Cost.** One more reading of such an image's tables.
