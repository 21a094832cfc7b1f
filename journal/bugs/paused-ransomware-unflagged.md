# Ransomware that pauses for one backup is never flagged, and a policy expires every good snapshot.

**Kind** loss

**Status** open

**Found by** a model that wrote none of the code, testing a fix

**Promise** A backup that has lost four fifths of the content within three backups is flagged `rewritten`, and a policy keeps the last good snapshot. So is one that has incompressible data in place of compressible, however slowly.

**Showed as** Half of 100 text files became noise, the next backup saw no more, and the third had the other half. No snapshot was flagged, and `--keep-last 3` expired all four good ones. Without the backup in between they stay.

**Cause** `comparison.judge` in `internal/front/assess.go` keeps a run unproven only while each step loses more. After a quiet step the half-ruined snapshot is sound, although `total.noise` holds, and it becomes the one that later backups are compared with. 81cd221 has it too; the fix for half-way ransomware left it.

**Right result** A backup stays unproven while a large share of the last good one has turned to noise, and for at least three backups after a sudden loss.

**How to avoid it** Keep weekly and monthly snapshots as well, and a long trash period.

**Test** `test/known/retention/paused-ransomware-unflagged.py`
