# A commit waited a minute if its own node's first disk hung

**Found by** a model that wrote none of the code, trying to break [the fix before](sound-disk-counts-as-very-slow.md).

**Showed as** 4 of 12 small backups taking 59 s, where they had taken 4 to 5 s.

**Cause.** That fix asks the nodes for fresh reports. A node's call to itself runs in its own process, and so did not end at its deadline while the disk hung.

**Fix.** The refresh returns at its deadline, whatever its calls do. A report that came after that was of no use to its caller anyway.

**Test.** `TestACommitGoesOnWithoutTheLastNodeEvenIfReportsHang`.

**Cost.** None.
