# `TestANodeIsRevokedByItsKeyAtASiteThatIsCutOffFromIt` failed by chance

**Found by** Running the tests again and again beside other work.

**Showed as** "connection refused" from the added node, once in about ten runs of the suite.

**Cause** The test waited for the site to be healthy and the node to be registered. Both hold before the node has started.

**Fix** It also waits until the node has joined. No demand has changed.

**Test** That one.

**Cost** None.

In the same runs `TestAFileListIsKeptAsFarAsItHasCome` once gave up waiting for part of the list to be stored. Its cause is not known, and it is unchanged. A request that was sent again may have used up one of the three that the test lets through.
