# A cut VMDK, VDI, qcow or Parallels file was saved with zeros

**Found by** a model that wrote none of the code.

**Showed as** exit 0, for a backing file that lacked half of its data.

**Cause.** Only qcow2 was checked for a lost end.

**Fix.** The map of such an image is compared with the size of its file, or of each file of a VMDK.

**Test.** `TestBackups/cut_images_of_other_formats`.

**Cost.** Their tables are read once more.
