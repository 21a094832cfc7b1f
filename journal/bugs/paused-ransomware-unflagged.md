# Ransomware that pauses for one backup is never flagged, and a policy expires every good snapshot.

**Kind** loss

**Found by** a model that wrote none of the code, testing a fix

**Promise** A backup that has lost four fifths of the content within three backups is flagged `rewritten`, and a policy keeps the last good snapshot. So is one that has incompressible data in place of compressible, however slowly.

**Showed as** Half of 100 text files became noise, the next backup saw no more, and the third had the other half. No snapshot was flagged, and `--keep-last 3` expired all four good ones. Without the backup in between they stay.

**Cause** `comparison.judge` in `internal/front/assess.go` keeps a run unproven only while each step loses more. After a quiet step the half-ruined snapshot is sound, although `total.noise` holds, and it becomes the one that later backups are compared with. 81cd221 has it too; the fix for half-way ransomware left it.

**Fix** A backup stays unproven while the noise since the last good one amounts to a sixteenth for each backup between, and until the third backup after any sudden loss. The doubt must end, since unproven snapshots displace none, so half of the content in noise is accepted after eight backups.

**Test** The cases `paused`, `paused-photos` and `paused-for-long` of `TestWhatEachNightIsTakenFor`. `spring-cleaning` asserted that the doubt ends after one quiet backup, and now expects two. Someone else should check that change.

**Cost** After a large deletion a policy waits one backup longer, and up to 16 if noise took the place of text.
