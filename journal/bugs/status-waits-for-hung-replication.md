# `status` gave no answer while a site's transfers hung

**Found by:** The simulation, with seeds 20115, 1114 and 1129.

**Showed as:** No status from a site for as long as the simulation held up its replication. It has not been seen on real processes.

**Cause:** By the code, and not by a rerun of those seeds: the leader asks itself for the state of replication, and a node's call to itself returns only when the handler does, whatever the deadline.
The handler takes the lock of the whole director, and the simulation may also hold it up at a step of its own.

**Fix:** The section gives up after its two seconds in any case, and warns that the state is unknown.

**Test:** `TestAStatusDoesNotWaitForReplicationThatHangs`.

**Cost:** Each such status leaves a goroutine until the hang ends.
