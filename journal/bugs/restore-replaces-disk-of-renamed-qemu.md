# `restore` replaced the disk of a QEMU that had renamed its process

**Found by** a model that wrote none of the code.

**Showed as** a running guest that wrote to a deleted file.

**Cause.** QEMU was known by the name of its process, which `-name X,process=Y` changes.

**Fix.** It is known by its program's file too.

**Test.** `TestBackups/a_renamed_QEMU`.

**Cost.** None.
