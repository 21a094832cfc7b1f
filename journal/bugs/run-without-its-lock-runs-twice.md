# A run that began while the state folder hung never took its lock

**Found by** a model that wrote none of the code. [A fix](frozen-state-folder-stops-the-agent.md) caused it, and no release had it.

**Showed as** hooks that ran as before, before, after, after, once the agent had been restarted during such a run.

**Cause.** After ten seconds the run went on without the lock, and dropped the file that was opened later.

**Fix.** It takes the lock when the file opens.

**Test.** `TestARunTakesItsLockOnceAHungFolderAnswers`.
