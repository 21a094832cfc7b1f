# A node that lagged answered S3 with 503, though its site could serve

**Found by** a model that wrote none of the code.

**Showed as** 503 after up to 20 s from a follower whose data folder hung, for as long as that lasted. Most programs know only one endpoint.

**Cause.** Such a node sends a host's calls to another node. S3 has no way to do that which all clients follow.

**Fix.** Once a request's signature holds, a node that can't catch up passes it on unchanged to one that is current, which checks it again. A request is passed on at most once.

**Test.** `TestANodeThatLagsHasAnotherAnswer` and `TestConformanceThroughARelay`.

**Cost.** Such a request takes a TLS handshake, and its bytes cross the site's network once more. A site without a leader refuses after about 4 s, not 2. A request that was under way when its node began to lag can still get 503.
