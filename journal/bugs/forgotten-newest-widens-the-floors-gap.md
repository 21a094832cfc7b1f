# Forgetting a job's newest snapshots widened the floor's gap

**Found by** a model that wrote none of the code.

**Showed as** nothing left between nights 0 and 14, after nights 8 to 13 had been forgotten.

**Cause.** The trash let those go because night 7 was listed. Night 14 named night 7 as its parent, so the policy took it that nothing had lain between them, and gave up night 7 for night 0.

**Fix.** What is left looks exactly like a weekly job, so a step counts as empty only if it ends within 27 hours after the week. A job that runs several times a day can still get a gap of that much more.
With 3 hours the floor added up to 12 snapshots to a nightly job in place of 11. With none, it added some to a policy of 8 weeklies and 15 monthlies.
The narrower gaps showed a second fault. The trash gave up a branch's last snapshot for a forgotten one within a week, which was then the last, and so on back to the first. Then only a listed snapshot, or the last of another branch, stood in for it, which [was not enough](weekly-forgets-unravel-a-stopped-job.md). With only listed ones, a job whose backups were each forgotten at once kept them all for a year.

**Test.** `TestForgettingTheNewestSnapshotsWidensNoGap`, `TestBackupsThatAreEachForgottenLeaveOneAWeek` and `TestAForgottenJobDoesNotUnravelFromItsEnd`.

**Cost.** The floor adds up to 10 snapshots to a weekly job, where it added 9, and `TestWhatTheFloorAdds` allows that. A job that is wholly forgotten keeps one more in the trash.

**Still open.** `TestKnownBugForgettingTheNewestOfAFrequentJobWidensAGap` shows the 27 hours. A second try with no allowance closed that gap, but `TestWhatTheFloorAdds` failed for all five nightly policies. The floor added up to 13 snapshots to `--keep-last 1` in place of 11, and at least two to the policy for which the manual promises none. It was not kept, since its effect on other tests and on the dry run's estimate was not checked.
