# An edit of a policy at a cut-off site let its backups escape the policy's lock

**Found by** a model that wrote none of the code, testing the tools of operators.

**Showed as** a backup without a lock, made while another site had given the policy `--lock 7y` and before it took that off. The cut-off site had changed `--keep-last`.

**Cause.** Any change with a shorter lock that the backup's site had acknowledged excused the backup, even one that never knew of the lock.

**Fix.** Only a change that has replaced the locking value excuses it. One that can't tell, since it has no date or its history is full, still does, because a wrong lock can't be taken off.

**Test.** `TestAPolicyLocksByWhatHeldWhenTheSnapshotWasMade`, the case "beside an edit that never knew of it".

**Cost.** None.
