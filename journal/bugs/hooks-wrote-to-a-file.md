# A hook failed if `/tmp` was full, and lost what it wrote to `/dev/stderr`

**Found by:** A model that wrote none of the code.

**How it showed:** The message was only "exit status 1".

**Cause:** Its standard error was a temporary file. A full disk refuses writes to that, and opening `/dev/stderr` truncates it.

**Fix:** Each hook gets a pipe, which a process of its own drains even after the run has ended. The run keeps only the last words, in memory, and passes all on at once.

**Test:** `TestARunIsListedOnceAndItsHooksAreHeard`.

**Cost:** One small process for each hook. If a service that a hook has started keeps the pipe, the run waits a second more, or ten after a failure.
