# A full site freed its last copy of a job between a `forget` and the next backup

**Found by** a model that wrote none of the code. [An earlier fix](forget-frees-a-full-sites-last-copy.md) had left it, and it was in no release.

**Showed as** one file left of 31, after the other site was lost. An operator had forgotten the job's newest backup, which the full site never had, and run it again.

**Cause.** The last copy stayed only while the site lacked a snapshot that the job kept. Just after the `forget` there was none.

**Fix.** It stays until the whole job is gone: nothing of it is kept, and the forgotten snapshots that the site lacks have left its trash.
Keeping it for ever would be simpler, but forgetting a host would then never free its room.

**Test.** `TestALastCopyOutlastsItsForgottenSuccessorUntilTheJobIsGone`.

**Cost.** If the job never runs again, the copy keeps its room until you forget it, or the rest of the job. `trash empty` takes one more entry in the site's log.
