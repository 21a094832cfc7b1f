# A qcow2 file that ended within a table was saved as zeros

**Found by** a model that wrote none of the code.

**Showed as** a backup that exited 0.

**Cause.** `qemu-img check` passes such a table, and its lost entries map nothing.

**Fix.** The backup reads the L1 table, and refuses if that or an L2 table is not whole. A second model found that the first fix passed a lost L1 table, which a resize puts at the end.

**Test.** `TestBackups/an_image_cut_within_a_cluster`.

**Cost.** None.
