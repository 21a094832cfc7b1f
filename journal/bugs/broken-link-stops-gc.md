# Two followers that could not reach each other stopped all collection

**Found by** a model that wrote none of the code, testing storage.

**Showed as** a `gc` that failed each time with "context canceled", while both followers reached the leader.

**Cause.** The leader made a worker of every node that it saw, and workers raise marks at each other. Each retry had the same workers.

**Fix.** Before it opens or takes over sessions, the leader asks each node whom it can't reach, and does without a node at one end of each broken link. The marks are kept twice, so a collection under way goes on.

**Test.** `TestCollectionGoesOnWhenTwoFollowersCannotReachEachOther`. Its first version passed without the fix, since with one dataset only the leader walked.

**Cost.** One more call to each node for each attempt, which takes two seconds while a link is silent.
