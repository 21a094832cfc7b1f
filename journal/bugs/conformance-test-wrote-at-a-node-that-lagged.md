# The buckets' `TestConformance` failed by chance

**Found by** CI, under the race detector on a busy machine.

**Showed as** 503 for a test's first PUT.

**Cause.** The test calls a follower's store directly, and so bypassed the door, at which a node catches up before each request. That follower had yet to apply the site's first entries.

**Fix.** The test's follower catches up as the door does. Nothing is retried, and the demands are the same.

**Test.** The test itself. With delays planted in the first entries, `BatchDelete` failed 10 of 28 runs before, and none of 28 after.

**It failed again,** with a 500. That catching up gives up two seconds into an election, where the door would ask another node. And elections came, since under the detector all the nodes shared one thread with tests on virtual time.
The follower now waits the election out, and CI runs the test in a process of its own. On crowded cores and one thread, `ConditionsAreAtomic` failed 3 of 16 runs before, and none of 10 after.

**Cost.** None.
