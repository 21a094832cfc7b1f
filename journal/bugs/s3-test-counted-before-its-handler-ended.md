# `TestStalledClientIsDropped` failed by chance

**Found by** CI, under the race detector on a busy machine.

**Showed as** one content that was not released.

**Cause.** Over HTTP/2, closing a test's server does not wait for its handlers, so the count could come before the release.

**Fix.** The tests of that package wait for their handlers, and then count as before.

**Test.** The test itself. With each release two seconds late, it failed 2 of 2 runs before, and none of 2 after.

**Cost.** None.
