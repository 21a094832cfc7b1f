# A new leader forgets the uploads of a host without a quota

**Found by** The simulation, in CI (seed 8 at 7f3027ac, built with `--mutations`).

**Showed as** A host saved eleven backups of 16 KiB under a quota of 160 KiB, which was set after the fourth. On real processes, `usage` counted 31 MB of a backup of 100 MB during which the leader was killed.

**Cause** Only the leader's memory counts a running backup of a host without a quota, as in c806e23a. The leader changed during the third backup and again during the fourth, and a log line showed both saved at a cost of 0.
The first guess was a freed snapshot. That was wrong here, but is [a bug too](quota-omits-freed-snapshot.md).

**Left open** A Raft entry for each upload would fix it, at [a cost to every backup](../fair-shares.md#where-to-count). A count in the receipts would miss an upload whose reply was lost.
An estimate at the commit would ignore compression and deduplication, and so refuse hosts that are within their quota. None of these was built.

**The checker** Commit 70655903 allowed a sixteenth of the quota for each backup that had met a fault, since the manual allows that at a change of leader. It was reverted: it excused more than the manual does,
and what the seed had found is a real bug with no such bound. So a rare seed fails until the bug is fixed. Of seeds 1 to 200 at 0488b90d, none did.

**Test** `test/known/record/new-leader-forgets-uploads.py`, which is expected to fail.
