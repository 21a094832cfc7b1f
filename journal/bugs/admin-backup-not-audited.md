# An administrator's backup for a host left no audit entry

**Found by** a model that wrote none of the code, testing access.

**Showed as** a new latest snapshot of a host, with nothing in either log.

**Cause.** Calls that hosts may make were never recorded.

**Fix.** An administrator's commit is recorded first, with its host, dataset and any date.

**Test.** `TestAnAdministratorsBackupIsAudited`.

**Cost.** One more write to the site's log for each such backup, imports included.
