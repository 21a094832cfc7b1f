# A collection that met its cap reported no garbage left, and a new leader did not go on

**Found by** reading the code, after a model that wrote none of it had asked for this case.

**Showed as** a report with no deferred bytes, while three of five dead packs were left. After a change of leader they waited for the next periodic collection.

**Cause.** Only the leader's memory knew that the collection had left packs, for its cap or for lack of room.

**Fix.** That garbage counts as deferred in the stored report, which a new leader reads.

**Test.** `TestACollectionThatMeetsItsCapSaysSoAndTheNextLeaderGoesOn`.

**Cost.** None.

The cap has since [been lifted](../weighing-in-ranges.md), and its test went with it.
