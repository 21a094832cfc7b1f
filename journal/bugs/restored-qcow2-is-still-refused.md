# A cut qcow2 file was refused even after a restore had mended it

**Found by** a model that wrote none of the code.

**Showed as** "has lost its end" at each backup. The new check of the last cluster caused it.

**Cause.** The restore wrote nothing where the lost bytes were zeros.

**Fix.** It first lengthens the file to a whole cluster.

**Test.** `TestBackups/an_image_cut_within_a_cluster`.

**Cost.** None.
