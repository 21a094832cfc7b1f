# A VMDK backing file whose extent was written gave a state that the disk never had

**Found by** a model that wrote none of the code.

**Showed as** exit 0.

**Cause.** Only the descriptor was watched.

**Fix.** All the files of each backing image are watched.

**Test.** `TestOnlyAWriteToABackingFileTearsADisk`.

**Cost.** None.
