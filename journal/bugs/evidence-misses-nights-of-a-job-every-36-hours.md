# The evidence counted missed nights for a job every 36 hours

A model that wrote none of the code found it. No recent fix caused it.

- **How it showed.** A dataset that was never late had missed a third of its nights.
- **Cause.** The allowed age was rounded down to whole days.
- **Fix.** A night is missed only inside a gap that was longer than allowed.
- **Test.** `TestNightsAreCountedAroundADatasetsUsualTime`.
- **Cost.** None.
