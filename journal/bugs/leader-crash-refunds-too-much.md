# If the leader crashes while a host sends small files, a backup that is past its quota is saved

**Found by:** A model that wrote none of the code, testing the refunds of quotas.

**Promise:** A backup that would exceed its quota saves nothing and exits 1. A change of leader can let a host add a sixteenth of the quota more (docs/monitoring.md).

**Showed as:** Under a quota of 30 MB, a host sent 16.5 MB of files, 5,000 of 100 bytes, and 15 MB more, all new and random. The leader was killed while it took an upload of the small ones.
The backup was saved, and `usage` gave 24.2 MB for its 32.3 MB, so that the host could add 5.8 MB more. With 19 MB in the last part, 36.3 MB were saved and charged as 26.0 MB.
It is a race, which about one crash in ten wins. The backup is refused if a follower crashes.

**Cause:** `refund` in `internal/admin/usage/setback.go` knows how many chunks came twice, and prices them at the average of all chunks since the change of leader.
Thousands of small chunks that were sent again outnumber the large ones that follow, so most of what those cost is taken back too. Only what the backup had added before the crash bounds that, and it may be a whole quota.
[The opposite mix](leader-crash-refunds-too-little.md) refuses a host within its quota.

**Fix** A change of leader no longer leads to a refund by estimate. What a site tells the catalog of a backup now names its recent uploads, so the new leader knows a repeat as the old one did, and charges nothing for it. The estimate remains for chunks that a commit finds missing, where it can still err either way.

**Test** `TestANewLeaderChargesOnceForAnUploadThatWasUnderWay`, with both mixes of sizes. Without the fix, only that of large and then small chunks fails, and the other was shown by its script alone.

**Cost** Up to 7 KB more in each such record, for hosts with a quota.
