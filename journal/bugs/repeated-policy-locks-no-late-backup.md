# A policy that was set again and again left a cut-off site's backups unlocked

**Found by** a model that wrote none of the code.

**Showed as** a backup that could be forgotten, after the same locking policy had been set 17 more times during a cut.

**Cause.** A policy remembers 16 earlier values. Repeats counted, and the time of a dropped value went to the first one, which had no lock.

**Fix.** Equal values in a row count as one, and the time of a dropped value goes to the next.

**Test.** `TestAPolicyLocksByWhatHeldWhenTheSnapshotWasMade`.

**Cost.** After more than 16 different values during one cut, a backup is judged by a value that was set after it.
