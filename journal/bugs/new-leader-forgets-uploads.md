# A new leader forgets the uploads of a host without a quota

**Found by** The simulation, in CI (seed 8 at 7f3027ac, built with `--mutations`).

**Showed as** A host saved eleven backups of 16 KiB under a quota of 160 KiB, which was set after the fourth. On real processes, `usage` counted 31 MB of a backup of 100 MB during which the leader was killed.

**Cause** Only the leader's memory counted a running backup of a host without a quota, as in c806e23a. The leader changed during the third backup and again during the fourth, and a log line showed both saved at a cost of 0.
The first guess was a freed snapshot. That was wrong here, but is [a bug too](quota-omits-freed-snapshot.md).

**Fix** The leader answers a charge only once the site's Raft log has the host's attempts, quota or not. One command is under way at a time and carries every host that has changed,
so a busy site adds far fewer entries than uploads. An upload and a commit each wait for one more entry. The catalog no longer carries the uploads that are under way.

**Not built** A count in the receipts would miss an upload whose reply was lost. An estimate at the commit would ignore compression and deduplication, and so refuse hosts that are within their quota.
Writing behind, without the wait, would only narrow the gap.

**The checker** Commit 70655903 allowed a sixteenth of the quota for each backup that had met a fault. It was reverted, since what the seed had found was a real bug with no such bound.

**Test** `TestANewLeaderCountsWhatAHostWithoutAQuotaHadSent`. On real processes `usage` now counts 100 of those 100 MB.
