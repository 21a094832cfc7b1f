# A hook that hung cost its host every later night

**Found by:** A model that wrote none of the code, testing central jobs.

**Showed as:** The run stayed `running` until somebody stopped the agent. A hook after that hung outlasted even that, and kept the job locked.

**Cause:** Nothing limited a run, and a job never runs twice at once.

**Fix:** The run's own process stops it after hours without progress, and gives the hook after as long again. [The design](../central-jobs.md#runs-that-hang) has the options.

**Test:** `TestAHookThatHangsIsStopped` in `test/e2e`, and `TestOnlyARunWithoutProgressIsStopped` in `internal/host/agent`.

**Cost:** A hook before that needs longer than the limit always fails.
