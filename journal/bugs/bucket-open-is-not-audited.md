# `bucket open` left no entry in the audit log

**Found by** a model that wrote none of the code. An administrator made a host's deleted objects readable, and neither log showed it.

**Cause.** The log took a call that hosts may make for one that changes nothing.

**Fix.** Such a request declares its change by implementing `api.Audited`. Opening a point is recorded as a change and as a read, for hosts too. An administrator's report of a failed backup had the same gap.

**Test.** `TestOpeningARestorePointIsAudited` and `TestEveryCallThatHostsMayMakeSaysWhetherItIsAudited`.

**Cost.** Two entries for each opened point.
