# A commit waited a minute if its own node's first disk hung

**Found by** a model that wrote none of the code, trying to break [the fix before](sound-disk-counts-as-very-slow.md).

**Showed as** 4 of 12 small backups taking 59 s, where they had taken 4 to 5 s.

**Cause.** That fix asks the nodes for fresh reports. A node's call to itself runs in its own process, and so did not end at its deadline while the disk hung.

**Fix.** The commit goes by the reports that the node gathers each second anyway, and asks for none.

**A fix that was undone** had the refresh return at its deadline. The calls that it left behind could then read the state after the node had closed it, which panicked in 1 of 105 runs of the gate's tests.

**Test.** `TestACommitGoesOnWithoutTheLastNodeEvenIfReportsHang`.

**Cost.** None.
