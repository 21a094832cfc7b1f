# A new leader forgets the uploads of a host without a quota

**Found by** The simulation, in CI (seed 8 at 7f3027ac, built with `--mutations`).

**Showed as** A host saved eleven backups of 16 KiB under a quota of 160 KiB, which was set after the fourth. On real processes, `usage` counted 31 MB of a backup of 100 MB during which the leader was killed.

**Cause** Only the leader's memory counts a running backup of a host without a quota, as in c806e23a. The leader changed during the third backup and again during the fourth, and a log line showed both saved at a cost of 0.
The first guess was a freed snapshot. That was wrong here, but is [a bug too](quota-omits-freed-snapshot.md).

**Left open** A Raft entry for each upload would fix it, at [a cost to every backup](../fair-shares.md#where-to-count). A count in the receipts would miss an upload whose reply was lost.
An estimate at the commit would ignore compression and deduplication, and so refuse hosts that are within their quota. None of these was built.

**The checker** The manual lets a host add a sixteenth of its quota more at each change of leader, which is 20 KiB here, against an excess of 16 KiB. The checker allowed nothing.
It now allows that sixteenth for each backup that met a fault before its host had a quota, since a history does not show changes of leader. The bug has no such bound, so a seed in which three such backups are forgotten can still fail.

**Test** `test/known/record/new-leader-forgets-uploads.py`, which is expected to fail.
