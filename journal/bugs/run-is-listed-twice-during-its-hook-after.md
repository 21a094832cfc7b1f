# `runs` listed one run as both saved and running

**Found by:** A model that wrote none of the code.

**How it showed:** For as long as a hook after ran, the run had two lines.

**Cause:** The agent told of a run's snapshot only at its end, so the site could not join the two. No recent fix caused it.

**Fix:** The agent tells of the snapshot as soon as it hears of it.

**Test:** `TestARunIsListedOnceAndItsHooksAreHeard`.

**Cost:** It still has two for the second or so until the agent has told.
