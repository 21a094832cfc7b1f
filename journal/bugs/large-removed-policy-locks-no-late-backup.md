# Removing a large locking policy left a cut-off site's backups unlocked

**Found by** a model that wrote none of the code.

**Showed as** a backup that could be forgotten, although a policy for 1,500 hosts had locked it when it was made.

**Cause.** A policy's earlier values were part of its record, and were dropped until that fitted into 32 KiB. This one alone was larger.

**Fix.** Each earlier value has a record of its own, and the policy names it by its hash. A higher limit would not do, since one value may fill a record.

**Test.** `TestAPolicyLocksByWhatHeldWhenTheSnapshotWasMade` and `TestAPolicyKeepsOnlyTheEarlierValuesThatItRemembers`.

**Cost.** One or two more records for each change of a policy. The catalog keeps up to 16 earlier values of each, whatever their size.
