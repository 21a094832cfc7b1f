# A snapshot that has expired is freed under its guest while the server is down

**Found by:** A model that wrote none of the code, comparing the documents' promises.

**Kind:** loss

**Showed as:** `image serve` is stopped, killed or cut off for half a minute after its snapshot's trash period has ended. The snapshot is freed, and the guest's disk with it.

**Cause:** Only a pin kept the snapshot, and a pin is a lease.

**Fix:** From format 5, a site also records each server with no lease. The record ends when the server stops with no client connected, or when an operator empties the trash.

**Test:** `TestASavedDisk`: `keeps its snapshot while its server is down`.

**Cost:** A server that is gone for good holds back its snapshot until `trash empty`.
