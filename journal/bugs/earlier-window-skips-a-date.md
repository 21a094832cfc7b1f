# Moving a window to an earlier time of day skipped a date

**Found by** a model that wrote none of the code.

**Showed as** 41 hours between runs, when a window at 22:00 was moved to 15:00 at 17:00 the next day.

**Cause.** A new window counted as missed only if the last run was already 20 hours old.

**Fix.** If the new window would make the host late, the job runs once more in its old window. That is a time which the operator had chosen.

**What failed.** Running at once whenever the host would be late starts a job, with its hooks, at noon when its window moves from 02:00 to 05:00. Running at once only if a date would be skipped was built, and left 41 hours between a run at 00:20 and one at 17:20 the next day.

Running a day after the last run needed no state, and [started jobs by day](first-window-starts-a-job-by-day.md).

**Test.** `TestAMovedWindowMakesNoHostLate`.

**Cost.** After such a move the job can run twice on one date.
