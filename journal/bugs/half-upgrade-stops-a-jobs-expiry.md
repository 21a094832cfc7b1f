# During an upgrade a job expired nothing, and the report did not say so

**Found by** a model that wrote none of the code.

**Showed as** nine backups that stayed under `--keep-last 2`, while `report` had nothing to look at.

**Cause.** Release 0.4 had imported the job out of order. Such verdicts must be reached again, which older nodes would not understand. The report read only the newest verdict.

**Fix.** The snapshots still stay, since nobody can tell which are good. The report shows `verdict_pending` meanwhile.

**Test.** `TestVerdictsThatAwaitAnUpgradeArePending`.

**Cost.** Such a job expires nothing until the upgrade ends. Until then the report reads the whole history of a dataset with imports, whenever it changes.
