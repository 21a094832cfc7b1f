# A backing device that was written through the page cache gave a state that the disk never had

**Found by** a model that wrote none of the code.

**Showed as** exit 0.

**Cause.** A device's count of writes lacks those that are only in the cache, which readers see.

**Fix.** The device is synced before each reading of its count.

**Test.** `TestOnlyAWriteToABackingFileTearsADisk`.

**Cost.** Two syncs of each device.
