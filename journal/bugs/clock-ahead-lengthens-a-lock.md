# A clock that was far ahead lengthened a lock beyond the longest lock

**Found by** reading the code.

**Showed as** a lock of 30 s that lasted a month, although the longest lock was 30 s.

**Cause.** A lock waits for its date, which the wrong clock had given.

**Fix.** [A lock also ends once the site has run for the longest lock](../locks.md#when-a-lock-ends).

**Test.** `TestAClockThatWasAheadLengthensNoLockBeyondTheLongest` and `TestALockWithAFarDateEndsOnceTheSiteHasRunForTheLongestLock`.

**Cost.** Such a lock ends before the date that `lock` has printed.
