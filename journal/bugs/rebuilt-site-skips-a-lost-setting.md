# An upload to a rebuilt site replaced a version that the bucket was to keep

**Found by** a model that wrote none of the code, checking [an earlier fix](rebuilt-site-refuses-buckets-while-a-third-is-away.md).

**Showed as** a key with one of its two versions. The site had confirmed that versioning was on, and only a site that was away still knew.

**Cause.** That fix let a rebuilt site take uploads before it had heard from every other site. It decided them by old settings.

**Fix.** We undid it. Taking only new keys would not do: the absent site may have the key, or a longer default retention. Giving every upload a version would leave versions in buckets whose programs never delete any.

**Test.** `TestARebuiltSiteSkipsNoSettingThatOnlyAnAbsentSiteHas` and `TestEveryRuleOfAdmissionHoldsOnEveryWayIn`.

**Cost.** Uploads get 503 until the absent site returns or is retired. restic and pgBackRest read before they write, so they needed another site anyway.
