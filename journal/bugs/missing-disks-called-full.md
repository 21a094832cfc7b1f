# A site without working disks is called full

**Found by:** A model that wrote none of the code, as a lead without a script.

**Kind:** wrong answer

**Promise:** `status` says what is wrong.

**Showed as:** With the disks of two nodes of three failed, `status` said that the site was full, and a backup advised `gc` and more capacity.

**Cause:** Both causes share the error code that sends a host on to another site.

**Fix:** If fewer than two nodes have a working disk, `status` and the refusal say so. The code stays.

**Test:** `TestASiteWithoutWorkingDisksIsNotCalledFull`.

**Cost:** `storage_full` is not set for such a site, which is unhealthy anyway.
