# A locked snapshot that was damaged at two sites kept a third rebuilding

**Found by** a model that wrote none of the code, in release 0.6. No recent fix caused it.

**Showed as** "rebuilding (1 to go)" without end, and no policy applied. `forget`, the only way out, was refused for the length of the lock.

**Cause.** A rebuild waited for any snapshot of which two sites keep remains, since they may mend it. No record says that they have tried and failed.

**Fix.** From format 7 on, a rebuild waits only while some site awaits the rest of its copy. The snapshot stays pending, so it is still fetched if it is mended.

**Test.** `TestARebuildDoesNotWaitForASnapshotThatEveryHolderHasGivenUp`.

**Cost.** A rebuilt site can be healthy shortly before two others have mended such a snapshot. `status` warns of it as lost meanwhile.
