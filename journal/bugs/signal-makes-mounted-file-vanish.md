# In a mount, any signal to the reader failed its look-up

**Found by** a model that wrote none of the code.

**Showed as** `[ -f FILE ]` being false when a background job ended.

**Cause.** The kernel interrupts a request at every signal, and the mount answered EINTR.

**Fix.** Look-ups and reads go on, unless the caller has a fatal signal pending.

**Test.** `TestOnlyAFatalSignalEndsAWait`.

**Cost.** A goroutine for each. On macOS a killed reader waits for the answer.
