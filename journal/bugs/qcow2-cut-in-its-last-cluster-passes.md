# A qcow2 file that had lost part of its last cluster was saved with zeros there

**Found by** a model that wrote none of the code.

**Showed as** a backup that exited 0, and a disk that differed from the guest's.

**Cause.** `qemu-img check` passes a file that ends within a cluster.

**Fix.** For such a file the backup also reads `qemu-img map`, and refuses if the guest's data lies past the end. In 1,000 random states of images with eight sets of options, QEMU itself never left data there.

**Test.** `truncatedImage` in `test/images`.

**Cost.** One more reading of the tables, for a file that ends within a cluster.
