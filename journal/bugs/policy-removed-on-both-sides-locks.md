# Removing a locking policy on both sides of a cut locked a later backup

**Found by** a model that wrote none of the code.

**Showed as** a lock of seven years on a backup that was made after its own site had removed the policy.

**Cause.** A removed policy still locks what was made while it held, unless the backup's site knew of the removal. Each removal asked only whether the site knew of that same one.

**Fix.** Any of the policy's last changes that ends the lock counts.

**Test.** `TestAPolicyLocksByWhatHeldWhenTheSnapshotWasMade`.

**Cost.** None.
