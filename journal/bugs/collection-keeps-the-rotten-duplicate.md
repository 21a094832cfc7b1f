# Collection could drop the good copy of a chunk and keep a rotten one

**Found by** A model that wrote none of the code, by reading it.

**Showed as** In a test, a pack was proven empty although the older copy of its chunks had rotted on two nodes.

**Cause** Of two copies collection keeps the older. The proof for a drop asked only whether the pack table knew of any damage to it.

**Fix** The nodes check the copy that stays, and its bases if it is a patch, unless it was written within the hour and after the pack that goes.

**Test** `TestAPackIsNotDroppedForAnOlderCopyThatHasRotted`.

**Cost** A sweep reads one copy of each live duplicate that it frees. A node that has restarted meanwhile also has the sweep's own copies read.
