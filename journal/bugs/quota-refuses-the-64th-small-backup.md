# A small backup is refused for its quota, because it is charged for an unfinished one that ran 64 backups earlier

**Found by:** A model that wrote none of the code, testing quotas.

**Promise:** A quota refuses a backup that would exceed it (docs/monitoring.md).

**Showed as:** Under a quota of 100 MB, one backup of 150 MB is refused. Of the next 100 backups, of 300 kB each and in another dataset, the 64th exits 1 for the quota, and those before and after it are saved.
With 81cd221 all are saved. A host that ships a log every few minutes makes that many in a night.

**Cause:** Saved attempts now stay in the ledger and count toward `maxAttempts`. `account.shorten` gives the bytes of the oldest to the next unsaved attempt, which is the backup that has just begun.

**Fix** When a host has too many attempts, a saved one goes first. The fault came from keeping saved attempts for the night.

**Test** `TestNoBackupInheritsAnAbandonedOneBecauseManyWereSaved`.

**Cost** None.
