# A bucket that had lost an object could not be reverted

**Found by** a model that wrote none of the code.

**Showed as** `bucket revert` failing with "the base snapshot is not listed here", although the restore point was whole.

**Cause.** A revert keeps the state that it replaces as a restore point, and the gate refuses a damaged one.

**Fix.** A damaged state gets no point. The objects that the revert replaces are among the removed versions, as after any write, so the next point has them.

**Test.** `TestABucketThatHasLostAnObjectCanBeReverted`.

A bucket whose later writes wait behind a lost object needed [another fix](revert-refused-behind-a-lost-object.md).
