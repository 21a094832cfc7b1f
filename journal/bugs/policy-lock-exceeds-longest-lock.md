# A policy that was set apart locked for longer than the longest lock

**Found by** a model that wrote none of the code, testing retention.

**Showed as** backups locked for nine years, where the longest lock was an hour.

**Cause.** The two settings were checked against each other when they were written, but merge separately.

**Fix.** The lock is cut whenever a policy gives it.

**Test.** `TestAPolicyLocksByWhatHeldWhenTheSnapshotWasMade`.

**Cost.** None.
