# A rebuilt site stored objects without their default retention

**Found by** a model that wrote none of the code, checking an earlier fix.

**Showed as** an upload with no lock, whose version the host's key could delete. The site had confirmed the default, and only a site that was away still had it.

**Cause.** A site in doubt took every upload without a condition, although an upload depends on the bucket's settings.

**Fix.** At first, such a site refused only an upload that would get no retention. That missed [other settings](rebuilt-site-skips-a-lost-setting.md), so it now refuses all.

**Test.** `TestEveryRuleOfAdmissionHoldsOnEveryWayIn`.

**Cost.** Uploads get 503 until the absent site returns or is retired.
