# A change of policy that failed over came back when the first site woke

**Found by:** A model that wrote none of the code, testing real processes.

**Showed as:** A `policy set` went to a site that was paused, and succeeded at another. The operator corrected it. The first site woke and applied its copy as a new change, so the wrong policy expired snapshots. The zone, quotas, limits, expectations and the schedule of test restores had the same fault.

**Cause:** Each node gave a request a new key, and replaced whatever it then knew. Ending the run reaches only a site that has answered.

**Fix:** A command first asks the site for its catalog's version, and sends that with a key for this try and the keys of its earlier tries (`catalog.Try`). A change voids the earlier tries at every site, whether they were applied before it or come later. A try that finds a newer version of the setting is refused, and only a command that is still running asks again. A repeated removal no longer says that there is nothing to remove.
One key for all tries was rejected: two commands that two sites apply in opposite orders would remove each other, and leave no policy.

**Test:** `TestALateCopyOfAChangeUndoesNoCorrection`, `TestARemovalThatIsRepeatedSucceeds`

**Cost:** One more round trip for each change. A site that wakes goes by its copy until it hears from the others, and what it expires meanwhile is judged again. If the command never succeeded anywhere, that copy and a correction count as changed apart.
