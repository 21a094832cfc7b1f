# An interrupted `bucket revert` undoes later writes

**Found by** a model that wrote none of the code, listing the commands that one node passes to another.

**Showed as** a confirmed object that was replaced by an old one. The operator had interrupted a revert that seemed to hang, and the bucket's program had gone on writing.

**Cause.** The leader makes a revert for the node that the operator has called. [The rule for late requests](../late-requests.md) covered only the entries of that node.

**Fix.** The leader reads the bucket, and then has that node ask the operator's command whether it still waits. Its entry is valid only for the state that it has read.
Sending a position along instead would never let a revert through beside a program that keeps writing.

**Test.** `TestALateRevertUndoesALaterWriteOnlyIfItsOperatorStillWaits`. About 50 reverts that were killed at paused nodes had not shown it.

**Cost.** One round trip to the operator, while the bucket's writes wait.
