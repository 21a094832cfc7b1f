# After a merge, a site that had nothing of a bucket was not behind

**Found by** a model that wrote none of the code, testing buckets.

**Showed as** `-` under `BEHIND` while the other site was being rebuilt, and still answered 503.

**Cause.** Only the site's own seals were compared, without merges, and those expire once every site lists the merge.

**Fix.** That of [bucket-called-fine-though-a-site-lacks-it](bucket-called-fine-though-a-site-lacks-it.md).

**Test.** `TestEverySiteKnowsWhichOthersLackWhatItShows`, in which a site has no seal of its own either.

**Cost.** None.
