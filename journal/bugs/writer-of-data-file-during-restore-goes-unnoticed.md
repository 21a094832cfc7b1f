# A writer that came to a qcow2 image's data file during a restore went unnoticed

**Found by** a model that wrote none of the code.

**Showed as** exit 0, and a data file that differed from the snapshot.

**Cause.** The look at the end covered only the image's own file.

**Fix.** It covers all of the image's files.

**Test.** `TestARestoreFailsIfAWriterHasComeMeanwhile`.

**Cost.** The look must wait until qemu-nbd has ended. If a raw data file is a device, and the host starts the guest's volumes on it at once, a good restore may exit 1. That has not been seen.
