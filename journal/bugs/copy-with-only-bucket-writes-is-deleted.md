# A late disk's copy of confirmed S3 writes was deleted

**Found by:** A model that wrote none of the code.

**Showed as:** A site came back without two disks, which then turned up with an unsealed write. It stayed healthy, and the object was gone from the disks too.

**Cause:** `CompareRecords` compared only the catalog's logs.

**Fix:** It also demands each bucket's last unsealed write, in the site's seal or journal.

**Test:** `TestACopyIsCoveredOnlyByAStateWithItsUnsealedWrites`.

**Cost:** It reads no tree, so a copy that turns up after 16 more leaders have written to the bucket may be kept needlessly, until `disk accept-loss`.
