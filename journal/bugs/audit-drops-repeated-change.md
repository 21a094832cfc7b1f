# A change that was made again within a minute had no audit entry

**Found by** a model that wrote none of the code, testing access.

**Showed as** forget and undelete in the log, with the snapshot in the trash.

**Cause.** Any equal call within a minute was taken for a retry.

**Fix.** Only one from the same run of a command is. A modified client could still reuse a run's name.

**Test.** `TestAChangeThatIsMadeAgainIsAuditedAgain`.

**Cost.** None.
