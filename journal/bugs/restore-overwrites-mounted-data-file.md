# `image restore` overwrote the mounted data file of a qcow2 image

**Found by** a model that wrote none of the code.

**Showed as** exit 0, and a ruined file system.

**Cause.** Only the qcow2 file was checked for users.

**Fix.** Restores and backups check the file that has the guest's bytes too.

**Test.** `TestBackups/an_image_with_a_data_file`.

**Cost.** None.
