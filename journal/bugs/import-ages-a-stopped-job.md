# An import aged the backups of a job that had stopped

**Found by** a model that wrote none of the code, testing retention.

**Showed as** a suspicion from reading the code. In a test, an import two years after a job's last backup let the floor's snapshots expire.

**Cause.** The floor counted age up to the job's latest arrival, even if that was an import.

**Fix.** A backup's age counts up to the job's last backup.

**Test.** `TestALateImportAgesNoBackupOfAJobThatHasStopped`.

**Cost.** None.
