# `image restore` wrote raw bytes over a VMDK, VDI or VHDX image

**Found by** a model that wrote none of the code.

**Showed as** a machine that no longer started.

**Cause.** Only qcow2 was recognised in a target.

**Fix.** The other formats are refused too, unless `--format raw` is given or the saved file has the same format.

**Test.** `TestASavedDisk/overwrites_no_other_format`.

**Cost.** None.
