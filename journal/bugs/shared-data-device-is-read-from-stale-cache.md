# A data file on a shared device was read from this host's cache

**Found by** a model that wrote none of the code.

**Showed as** a snapshot of the disk as it was before another host wrote to it, even with `--force`.

**Cause.** Only an image that was itself a device was read past the cache.

**Fix.** The cache of each device in the chain is dropped before the image is opened, for a restore too.

**Test.** `TestBackups/a_data_file_on_a_shared_device`.

**Cost.** Those devices are read from their storage each time.
