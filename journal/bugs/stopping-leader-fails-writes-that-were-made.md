# When the leader stopped, S3 writes that were made got 503, and a conditional one then got 412 from itself

**Found by** `TestAMeshIsUpgradedNodeByNodeAndNoRequestFails`, by chance, and then by a model that wrote none of the code.

**Showed as** a PUT with `If-None-Match: *` that got 503 as the leader stopped. Its client sent it again and got 412, although the object had its own bytes.

**Cause.** The old leader's term ended after it had proposed the entry, which the next leader committed. The client's node asked again with the same ticket. The site knew that it had applied the request, and had not kept what came of it.

**Fix.** From format 5 on, an entry carries each request's answers, and the ticket keeps them. A repeat gets those. Answers leave out headers and lists of parts, which no response to a write has.
The site keeps the newest 16 MiB of answers. Keeping them for a minute of the site's running time was tried first and dropped: that time steps back at a change of leader, which is when the answers are needed.

**Test.** `TestARepeatedRequestGetsItsFirstAnswer`, `TestTheNewestAnswersAreKeptUpToTheirBound`, and `TestRequestAppliesAtMostOnce`, which used to expect the 503.

**Cost.** The log carries an answer with each write, and the state grows by up to 16 MiB. Until all of a site's nodes have left release 0.4, a change of leader can still give a 503.
