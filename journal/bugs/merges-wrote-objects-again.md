# A merge wrote deleted objects again, also over newer ones

**Found by** a model that wrote none of the code. Three of the five cases were known from a recorder's flags. The [rule for winners](../clash-winners.md), a recent fix, caused all five.

**Showed as** these, each after a clash over any one key:

- With a slow clock, a confirmed object was replaced by the one that its writer had deleted.
- Every object that the losing site had deleted came back, even an overwritten one.
- In a bucket with versions, an old object became current over the winning site's later write.
- A copy counted as a put, so the next merge undid a later delete.
- A merge of over a second brought back what its own site deleted meanwhile.

**Cause.** A merge wrote again what the side with the later index showed. Each copy had the rank of a new write and the content of an old one.

**Fix.** The rule is deleted. The warning of a clash names the restore point of each side, and the manual says how to go back to one.

**Test.** `TestAClashUndoesNoDeleteAndCanBeRevertedToEitherSide` and `TestAnyOrderOfMergesGivesOneStateOfTheClientsWrites`. The drill's checker excuses no returned object.

**Cost.** After a failover across a cut in which the old site expired a backup, pgBackRest restores only after `bucket revert`. Sites of release 0.6 go on making copies until they are upgraded. In one run on real nodes, such a site and an upgraded one agreed on two clashes, each with the copies. No test repeats that.
