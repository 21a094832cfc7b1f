# `report` called a lost bucket held at the site that was asked

**Found by** a model that wrote none of the code.

**Showed as** `one_site` at each of two sites, for a bucket whose only object had rotted at both.

**Cause.** The report looked only at seals with writes that the site did not show. It took what the site showed for whole.

**Fix.** A site that has hidden its bucket's seal, or has found lost objects in it, is no holder. The bucket is `lost` if no other site has that data.

**Test.** `TestTheReportLearnsOfALostObjectUntilItIsDeleted` and `TestASiteWithADamagedBucketDoesNotHoldIt`.

**Cost.** The report reads three more rows for each bucket.
