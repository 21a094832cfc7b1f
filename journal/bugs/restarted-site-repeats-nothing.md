# A site that had just restarted passed on no missed setting, listing or expiry

**Found by** reading [an earlier fix](restart-before-lacks-frees-held-snapshot.md).

**Showed as** sites that disagreed for good on a setting, or on who lists a snapshot, in the catalog's model. A rollback had cut a rebuild short, and the other sites restarted before its `lacks` records came.

**Cause.** A site that is not synced can't tell such a record from one in the history that it has forgotten. So it saved its snapshots, and never said the rest.

**Fix.** It keeps the holes in a table, and answers once it is synced. The answer goes by the tables as they are then, so answering an old record does no harm.

**Test.** The cases "at sites that restart" of `TestSitesAgreeWhereverARollbackCutsAReplayShort` and `TestSitesAgreeAfterRandomHistoriesAndHalfAReplay`. Ninety seeds of the second passed.

**Cost.** A rebuilt site answers each `lacks` record since the last checkpoint once more.
