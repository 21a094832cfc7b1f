# A guest that started during `image restore` went unnoticed

**Found by** a model that wrote none of the code.

**Showed as** exit 0, and a device that differed from the snapshot.

**Cause.** The target was checked only as it was opened, and its lock does not reach a QEMU that has a /dev of its own.

**Fix.** The restore looks for writers again at its end. Nothing keeps such a guest out, and one that has stopped again by then is still missed.

**Test.** `TestARestoreFailsIfAWriterHasComeMeanwhile`.

**Cost.** One more look at the host's processes.
