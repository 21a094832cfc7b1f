# A rebuilt site refused all of S3 while any third site was away

**Found by** a model that wrote none of the code, checking [an earlier fix](rolled-back-site-denies-confirmed-objects.md).

**Showed as** 503 for every request of every host, although the site had the bucket back and took backups.

**Cause.** The absent site may have writes that the rebuilt one had confirmed. One rule refused every request for that, even those whose answer can't depend on them.

**Fix.** The site makes buckets, and takes uploads that have no condition. Reads, deletes and conditional writes still get 503, and [must](../s3-admission.md).

**Test.** `TestEveryRuleOfAdmissionHoldsOnEveryWayIn` and `TestUploadsToARebuiltSiteJoinWhatAThirdHadOfIt`.

**Cost.** Such an upload can clash with an older write that returns. Programs that read before they write, as restic and pgBackRest do, still need another site.
