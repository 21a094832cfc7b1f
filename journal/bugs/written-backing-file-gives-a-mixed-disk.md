# A backing file that was written during a backup gave a state that the disk never had

**Found by** a model that wrote none of the code.

**Showed as** exit 0. The writer was a loop device, which takes no lock.

**Cause.** Only the top image was watched for writes.

**Fix.** The backup fails if a backing file's size or time of modification has changed meanwhile, or a device's count of writes. Its time of change does not count, since libvirt relabels a template whenever a clone starts.

**Test.** `TestOnlyAWriteToABackingFileTearsADisk`.

**Cost.** None.
