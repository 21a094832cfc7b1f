# Removing a policy left a cut-off site's earlier backups unlocked

**Found by** reading the code.

**Showed as** a backup that could be forgotten, although a policy had locked all others of that night. Renaming the policy or shortening its lock did the same.

**Cause.** A late backup got the shorter of the policy's lock then and now, and a removal kept no history.

**Fix.** A removal keeps the history, and the backup gets the lock of its date. Each site now acknowledges a change of the policies at once. So once it has heard of a removal, no slow clock can bring the lock back.

A site's clock can still date a backup before a policy of which it has not heard. No record orders the two, and locking every such backup would lock older ones for good.

**Test.** `TestAPolicyLocksByWhatHeldWhenTheSnapshotWasMade`.

**Cost.** One record from each site for each change of the policies. A lock that was set by mistake also binds the backups that a cut-off site made meanwhile.
