# A site denied confirmed objects just after its rebuild

**Found by** the test of [another fix](rebuilt-site-refuses-buckets-while-a-third-is-away.md), in about one run of seven.

**Showed as** 404 for an object that the site had confirmed, and had just fetched back.

**Cause.** The site looked for its own missing writes only while it was rebuilding. A rebuild ends when the seals are listed, and the bucket takes them in afterwards.

**Fix.** The site notes how far its catalog went when the rebuild ended. A bucket answers 503 until it has the site's own writes from all listed seals up to there.

**Test.** `TestARebuiltSiteDeniesNoObjectThatItHasYetToTakeIn`. The first test then passed 56 times of 56.

**Cost.** At a site that was ever rebuilt, each node reads a bucket's seals once after it starts. The note needs format 5.
