# A sync that failed for lack of space ended the node with a Go panic

**Found by** A model that wrote none of the code, comparing it with the system calls that it makes.

**Showed as** On a thinly provisioned disk whose pool was full, the node ended with "pebble: fatal commit error" and a stack.

**Cause** Only a list of known errors stopped the node in order. Every other failed sync went to Pebble, which panics.

**Fix** Any error of the system from a write, a sync or a close of a database's log or manifest stops the node with one line. For lack of space, that says to free some and start the node again.

**Test** `TestEveryFailedSyncIsReportedWhateverItsError`.

**Cost** None.
