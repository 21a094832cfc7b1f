# A removal of a bucket that was given up undid a later CreateBucket

**Found by** a recorder of impatient clients, which a model wrote that wrote none of the code. No recent fix caused it.

**Showed as** a bucket that was gone four seconds after its creation had been confirmed, once in 5,528 writes.

**Cause.** The removal was held up at a node that was cut off. CreateBucket answers 200 for a bucket that exists, and left no mark then.

**Fix.** It leaves a mark, as a delete of a missing key does.

**Test.** `TestALateRemovalUndoesNoCreationOfABucketThatExists`.

**Cost.** Two small rows for such a request.
