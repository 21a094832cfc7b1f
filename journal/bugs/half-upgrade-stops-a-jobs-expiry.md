# During an upgrade a job expired nothing, and the report did not say so

**Found by** a model that wrote none of the code.

**Showed as** nine backups that stayed under `--keep-last 2`, while `report` had nothing to look at.

**Cause.** Release 0.4 had imported the job out of order. Such verdicts must be reached again, which older nodes would not understand. The report read only the newest verdict.

**Fix.** Until the upgrade ends, only the job's imports and the backups next to them are pending. Later backups are thinned as if the imports were yet to come. The report shows `verdict_pending` meanwhile, and an alert fires after 26 hours.
Holding back only the outdated verdicts would not do: the oldest import is not one of them, and may be the last good snapshot.

**Test.** `TestImportsThatAwaitAnUpgradeStayWhileLaterBackupsExpire`, `TestVerdictsThatAwaitAnUpgradeArePending`, and `VerdictsPending` among the tests of the alerts.

**Cost.** Such a job's imports stay until the upgrade ends. Until then the report reads the whole history of a dataset with imports, whenever it changes.
