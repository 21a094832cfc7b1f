# Old machines said that they could be stopped while they alone had confirmed objects

**Found by** a model that wrote none of the code, testing an administrator's tasks.

**Showed as** "stop them for good" in their status, although objects that had got 200 never reached another site.

**Cause.** That of [retired-site-keeps-last-bucket-writes](retired-site-keeps-last-bucket-writes.md).

**Fix.** Old machines seal their journals and offer those seals, and say to keep them running until then.

**Test.** `TestOldMachinesSealTheirLastWritesBeforeTheyMayBeStopped`.

**Cost.** None.
