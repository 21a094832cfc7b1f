# After a night on which photos were added, ransomware that takes two nights is never flagged, and a policy expires every good snapshot.

**Kind** loss

**Found by** a model that wrote none of the code, testing a fix

**Promise** A backup that has lost four fifths of the content within three backups is flagged `rewritten`, and a policy keeps the last good snapshot. The exception is a job that replaces its data regularly.

**Showed as** A folder grew from 100 to 140 incompressible files, and had never lost one. Half were replaced the next night, and the rest the night after. Nothing was flagged, and `--keep-last 3` expired all five good snapshots. Without the growth they stay. Steps of 18, 34 and 48 percent pass as well, with no growth.

**Cause** `assessContent` in `internal/front/assess.go` adds growth to `Churn`, which explains a loss of twice its size. The first half of the attack is then sound, and raises `Churn` enough for the second. 81cd221 has it too; the fix for half-way ransomware left it.

**Fix** Growth that the job's churn does not explain adds at most a sixteenth to it. Not fixed: incompressible data that is lost in rising steps of which the first is under a fifth, such as 18, 34 and 48 percent, still raises `Churn` as it goes.

**Test** The case `grown-then-half-way` of `TestWhatEachNightIsTakenFor`

**Cost** A job that suddenly grows and then rotates its data may be unproven for two backups.
