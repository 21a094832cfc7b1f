# `TestOpenFoldersHoldNoLongTargets` failed by chance

**Found by** Running all packages again and again beside other work.

**Showed as** 81 MB against a limit of 80, once in five runs. Single readings ranged from 16 to 63 MB, and every later reading of the same run gave 16 or 17.

**Cause** The test read the heap while other workers still ran, and what is allocated during a collection counts as live.

**Fix** It reads the heap once that is steady. The limit is the same. With targets kept in memory it gives 89 to 92 MB, and fails.

**Test** That one, and the two that share its helper.

**Cost** None.
