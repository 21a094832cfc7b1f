# A lock was confirmed although only one disk had it

**Found by:** A model that wrote none of the code.

**Showed as:** Another program had filled the disks of two nodes of three. The site was healthy, and confirmed a lock. It lost that with its data folders and the third disk.

**Cause:** A round of settling was refused only if no disk took the copy.

**Fix:** If three nodes with disks take part, two must take it. Otherwise nothing is confirmed, and the site is not healthy. To demand all three would stop a site of three for one full disk, so that node counts as one of the two whose disks may be lost, as one that is down does.

**Test:** `TestOneCopySettlesNothingWhileTheOtherDisksRefuseTheirs`.

**Cost:** While only one node's disks take writes, a change fails after 10 s, although it takes effect in the data folders.
