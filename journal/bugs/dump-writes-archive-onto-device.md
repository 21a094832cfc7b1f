# `dump ID --target DEVICE` without the path wrote a tar archive over the device

**Found by** a model that wrote none of the code, testing the host's commands.

**Showed as** a file system overwritten by an archive.

**Cause.** An archive went to any target.

**Fix.** A folder is not written onto a block device, and the error says to name the image.

**Test.** `TestAsAnAdministratorWould/devices`.

**Cost.** None.
