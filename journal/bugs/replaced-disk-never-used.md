# A replaced disk that belonged to root was never used, and `status` said to wait

**Found by** A model that wrote none of the code, reviewing the whole.

**Showed as** `status` said that the empty folder would soon be used. Only the node's log had "permission denied".

**Cause** The error of labelling the folder was only logged, and the runbook named no owner.

**Fix** The disk's problem in `status` has the error and the remedy, and the runbook names the owner.

**Test** `TestANewDiskThatCannotBeWrittenToSaysSo`.

**Cost** None.
