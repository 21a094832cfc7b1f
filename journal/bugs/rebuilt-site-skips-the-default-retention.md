# A rebuilt site stored objects without their default retention

**Found by** a model that wrote none of the code, checking an earlier fix.

**Showed as** an upload with no lock, whose version the host's key could delete. The site had confirmed the default, and only a site that was away still had it.

**Cause.** A site in doubt took every upload without a condition, although an upload depends on the bucket's settings.

**Fix.** In a bucket with Object Lock, such a site refuses an upload that would get no retention. Other lost settings still don't apply until they return: a longer default, or versioning or Object Lock that was just turned on. Only refusing all uploads would close that, which was the worse bug.

**Test.** `TestUploadsToARebuiltSiteJoinWhatAThirdHadOfIt`.

**Cost.** Those uploads get 503 until the absent site returns or is retired.
