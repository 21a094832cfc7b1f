# Some PUTs at a node that was cut off still waited 22 s

**Found by** the longest wait that `test/fixed/run buckets/put-waits` prints. Its limit is 25 s, so it passed.

**Showed as** a 503 after 22 s for some of 24 clients, and after 2 s for the others, in two of three runs on busy cores.

**Cause.** A write that is given up still waits for its charge to the quota, for up to 20 s, unless its node has no leader. The node looked for one only once. A dump of its goroutines showed
that it had set itself aside for losing packets, and so had ended its writes while it still named a leader.

**Fix.** The write waits for its charge only while the node has a leader and can serve. The charge goes on in the background, as before.

**Test.** `TestAWriteThatEndsAtACutOffNodeDoesNotWaitForItsCharge`, whose write took 20 s without the fix.
