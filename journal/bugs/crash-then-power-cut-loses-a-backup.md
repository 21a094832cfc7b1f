# A backup that was confirmed just after a crash was lost in a power cut

**Found by** A model that wrote none of the code.

**Showed as** Three nodes were killed between writing a backup's shards to their disks and syncing them. They started again, and the backup exited 0. After a power cut it did not restore.

**Cause** The kernel keeps a dead process's unsynced writes. The new process took them for durable, and gave up the synced copies on flash.

**Fix** [A process syncs what it finds](../inherited-writes.md) before it relies on that.

**Test** `TestAShardOutlastsAKillAtAnyStepAndThenAPowerCut`, `TestWhatWasStoredSurvivesAnySequenceOfWorkKillsAndPowerCuts` and the mutation `unsynced-inheritance`.

**Cost** Some tens of syncs at each start, and a few for each volume if the map is lost.
