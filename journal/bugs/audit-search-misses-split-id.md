# A long audit entry was cut in the middle of IDs

**Found by** a model that wrote none of the code, testing access.

**Showed as** no entry for some of 1000 forgotten snapshots.

**Cause.** The detail was split at a fixed length.

**Fix.** It is split at a comma.

**Test.** `TestALongAuditEntryCutsNoID`.

**Cost.** None.
