# An edit at a cut-off site still lets its backups escape a lock that the policy once had

**Found by** a model that wrote none of the code, trying to break [the fix before](edit-made-apart-escapes-a-policys-lock.md).

**Showed as** a backup without a lock, as in that bug, if the policy had had the very same value earlier.

**Cause.** `Change.Knew` compares values, so knowing the earlier one counts for the later.

**Fix.** None yet. Comparing dates too was not tried: a history that is shortened or merged moves its dates, and a mistake there would give locks that nobody can take off.

**Test.** `TestKnownBugAnEditMadeApartEscapesALockThatThePolicyOnceHad` passes while the bug shows.

**Cost.** None.
