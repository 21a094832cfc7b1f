# A job that got its first window started at the hour of its last run by hand

**Found by** a model that wrote none of the code. [A fix](earlier-window-skips-a-date.md) caused it, and no release had it.

**Showed as** a run at noon, with its hooks, of a job for 01:00-04:00 that had been tried at noon the day before.

**Cause.** The schedule took any change within a day of the last run for a moved window, and that run's hour for the old window.

**Fix.** The agent, which knows the old schedule, keeps that window's next start.

**Test.** `TestAFirstWindowStartsNoRunAtTheHourOfOneByHand`.
