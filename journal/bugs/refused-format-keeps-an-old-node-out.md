# A refused change of format kept an old program from starting

**Found by** CI, where `TestAFormatWaitsForEveryNode` failed by chance.

**Showed as** "the site has turned on format 5" at a node's start, although the site had refused that format.

**Cause.** After a power cut the node took any unapplied entry that raises the format as accepted.

**Fix.** It follows the membership through its log, and counts only an entry that every member could read.

**Test.** `TestARefusedFormatKeepsNoOldProgramFromStarting`, which failed 10 of 10 times without the fix.

**Cost.** None.
