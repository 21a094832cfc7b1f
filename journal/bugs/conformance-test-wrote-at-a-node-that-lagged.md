# The buckets' `TestConformance` failed by chance

**Found by** CI, under the race detector on a busy machine.

**Showed as** 503 for a test's first PUT.

**Cause.** The test calls a follower's store directly, and so bypassed the door, at which a node catches up before each request. That follower had yet to apply the site's first entries.

**Fix.** The test's follower catches up as the door does. Nothing is retried, and the demands are the same.

**Test.** The test itself. With delays planted in the first entries, `BatchDelete` failed 10 of 28 runs before, and none of 28 after.

**Cost.** None.
