# A new keeper answered NoSuchBucket while a retired site handed the bucket over

**Found by** a model that wrote none of the code.

**Showed as** 98 of 98 GETs with NoSuchBucket during the transfer.

**Cause.** Only a seal that a member listed counted as coming.

**Fix.** One function says whether a seal may come. It also counts sites whose disks are away, and retired sites and old machines until the search for a lost seal's objects has found them out of reach.

**Test.** `TestANewKeeperAwaitsABucketThatARetiredSiteHandsOver`.

**Cost.** A bucket that is lost answers 503 for about ten seconds more.
