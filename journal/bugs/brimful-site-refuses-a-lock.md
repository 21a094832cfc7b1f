# restic could not prune at a site that was quite full

**Found by** a model that had written none of the store, while it fixed the same fault at a quota.

**Showed as** 403 for restic's lock, without which it deletes nothing.

**Cause.** No object could use the reserve, although restic must write a lock and a new index before it deletes.

**Fix.** At a full site, restic's indexes may use the first eighth of each node's reserve, and its locks the first quarter. An allowance for all small objects would not do, since small objects can be what fills the site.

**Test.** `TestABrimfulSiteTakesWhatResticNeedsToPrune`. The real program pruned, restored and checked at a full site.

**Cost.** The store knows the names of restic's files. A prune that repacks data still needs room, so it takes `--max-repack-size 0` there.
