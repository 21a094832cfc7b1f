# `image restore` refused a qcow2 file that had lost its end

**Found by** a model that wrote none of the code.

**Showed as** "the image is damaged", with advice that led nowhere.

**Cause.** The new repair before a restore fails while tables point past the file's end.

**Fix.** The file is lengthened by a hole, and repaired again.

**Test.** `TestASavedDisk/is_not_spoilt_by_a_damaged_image`.

**Cost.** The file's apparent size grows by the disk's.
