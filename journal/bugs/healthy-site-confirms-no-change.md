# A site that confirmed no change called itself healthy

**Found by** A model that wrote none of the code.

**Showed as** Two of three disks were full, and a fourth node had none. Every change was refused, and `status` only warned.

**Cause** `status` counted the node without a disk as one that takes a copy of the catalog. Settling did not.

**Fix** Nodes report whether they were given a disk, and `status` goes by the rules of settling.

**Test** `TestStatusHasAProblemJustWhenFullDisksStopChanges`.

**Cost** None.
