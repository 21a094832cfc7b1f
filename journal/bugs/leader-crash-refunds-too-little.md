# If the leader crashes, a backup of large and small files is still charged twice in part, and refused within its quota

**Found by:** A model that wrote none of the code, testing the refunds of quotas.

**Promise:** While at most one node of a site is out, no request fails (docs/dev/drill.md). A quota goes by sizes after deduplication, and what a site loses and asks for again is charged once (docs/monitoring.md).

**Showed as:** A host's only backup has 12 MB of large files and 5,000 of 200 bytes, which cost 13.3 MB under a quota of 14 MB. The leader was killed as the first shards reached the disks.
The backup exited 1 as past its quota, and `usage` gave 14.3 to 18.4 MB. It is saved if a follower crashes, or if the last megabyte is one file.

**Cause:** `refund` in `internal/admin/usage/setback.go` knows how many chunks came twice, and prices them at the average of all chunks since the change of leader.
Thousands of small chunks bring that average far below the size of the large ones that were sent again, so nearly all of [the double charge](leader-crash-charges-uploads-twice.md) stays.
[The opposite mix](leader-crash-refunds-too-much.md) lets a host past its quota.

**Fix** A change of leader no longer leads to a refund by estimate. What a site tells the catalog of a backup now names its recent uploads, so the new leader knows a repeat as the old one did, and charges nothing for it. The estimate remains for chunks that a commit finds missing, where it can still err either way.

**Test** `TestANewLeaderChargesOnceForAnUploadThatWasUnderWay`, with both mixes of sizes. Without the fix, only that of large and then small chunks fails, and the other was shown by its script alone.

**Cost** Up to 7 KB more in each such record, for hosts with a quota.
