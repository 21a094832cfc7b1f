# Forgetting a job's newest snapshots widened the floor's gap

**Found by** a model that wrote none of the code.

**Showed as** nothing left between nights 0 and 14, after nights 8 to 13 had been forgotten.

**Cause.** The trash let those go because night 7 was listed. Night 14 named night 7 as its parent, so the policy took it that nothing had lain between them, and gave up night 7 for night 0.

**Fix.** What is left looks exactly like a weekly job, so a step counts as empty only if it ends within 27 hours after the week. A job that runs several times a day can still get a gap of that much more.
With 3 hours the floor added up to 12 snapshots to a nightly job in place of 11. With none, it added some to a policy of 8 weeklies and 15 monthlies.
The narrower gaps showed a second fault. The trash gave up a branch's last snapshot for a forgotten one within a week, which was then the last, and so on back to the first. Then only a listed snapshot, or the last of another branch, stood in for it, which [was not enough](weekly-forgets-unravel-a-stopped-job.md). With only listed ones, a job whose backups were each forgotten at once kept them all for a year.

**Test.** `TestForgettingTheNewestSnapshotsWidensNoGap`, `TestBackupsThatAreEachForgottenLeaveOneAWeek` and `TestAForgottenJobDoesNotUnravelFromItsEnd`.

**The 27 hours** stayed as a bug of their own. Dropping them closed the gap, but the floor then added up to 13 snapshots to `--keep-last 1` in place of 11, and at least two to the policy for which the manual promises none.
So from format 6 on, a commit records the date of its job's previous commit, even a forgotten one. A step is empty only if that is the date of the snapshot to which it leads. The search for freed ancestors has gone.
`TestForgettingTheNewestOfAFrequentJobWidensNoGap` shows it.

**Cost.** A job that is wholly forgotten keeps one more snapshot in the trash. A record has seven more bytes, and a commit reads up to 100 snapshots of its dataset, usually one.
Records of earlier releases don't tell, so for five weeks the floor keeps about two more of a nightly job. So it does for clones that alternate.
If a job's newest snapshots are freed before its next backup, nothing is left to tell of them. That takes the recovery kit, or a trash period under a day.
That change first dropped the limit of 27 hours, which saved a weekly job one snapshot. But such a gap was then wider by the whole span of the freed ones, and so worse than before.
Now a step must meet both tests (`TestFreeingTheNewestSnapshotsBeforeTheNextBackupWidensAGapByTheOverrunAtMost`).

**Freed before the next backup.** A site has since come to keep a bit for each hour of a freed snapshot, for the evidence. A commit now takes its previous date from those too, so such a step no longer looks empty (`TestPreviousTellsOfSnapshotsThatHaveBeenFreed`).
The bits don't name the job, so another job's can only make the floor keep more. A commit reads one more row. A site that was added or rebuilt after a checkpoint lacks the bits, so the limit of 27 hours stays for that case.
