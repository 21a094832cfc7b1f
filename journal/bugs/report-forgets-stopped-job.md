# A job that had stopped was `late` for one morning only

**Found by** a model that wrote none of the code, testing retention and reports.

**Showed as** a report with nothing to look at on the second and third morning.

**Cause.** The report looked back twice the expected interval.

**Fix.** It looks back eight days more. A job that ran only once still counts for the short span, or one backup by hand would make a host late for a week.

**Test.** `TestARegularJobThatStopsStaysLateForDays`.

**Cost.** A report reads about five times as many records. After ten days the job counts as given up.
