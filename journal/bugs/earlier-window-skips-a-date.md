# Moving a window to an earlier time of day skipped a date

**Found by** a model that wrote none of the code.

**Showed as** 41 hours between runs, when a window at 22:00 was moved to 15:00 at 17:00 the next day.

**Cause.** A new window counted as missed only if the last run was already 20 hours old.

**Fix.** It also counts as missed if waiting would leave a date without a run, and make the host late. Lateness alone was tried on paper: a window that is moved from 02:00 to 05:00 would then start a run, with its hooks, at noon.

**Test.** `TestAWindowThatMovesBeforeTheChangeSkipsNoDate`.
