# One restored file replaced another whose name differs in case

**Found by** a model that wrote none of the code, testing the host's commands.

**Showed as** exit 0 and two files counted, with one on exFAT.

**Cause.** The check ran only outside Linux, only in new folders, and raced with other workers.

**Fix.** The planner remembers the names of a folder whatever their case and Unicode form. When two are alike, it tries them out in a temporary folder, and the second fails if they are one. `RENAME_NOREPLACE` was not used, since it does not help when the restore is repeated. A dry run can't try, and does not foretell this.

**Test.** `test/e2e/testdata/host/restore-case.sh`.

**Cost.** Up to 20,000 names of a folder are held, and all of them where case is ignored.
