# The deleted objects of a bucket that had outgrown a site were never freed

**Found by** a model that wrote none of the code, testing buckets.

**Showed as** two full sites with a bucket of four bytes, although every restore point was forgotten and the trash emptied.

**Cause.** Removed objects left a bucket's tree only once every member listed a restore point that had them, and the full site had no room for one. Nor did it fetch any later seal, without which it frees no earlier one.

**Fix.** They also leave once such a point has been freed, which takes every member's trash period, or the kit. A full site fetches a seal that is smaller than an earlier one by at least what it needs.

**Test.** `TestTheSpaceOfABucketThatOutgrewASiteComesBack`.

**Cost.** A row of under 1 KB for each bucket. Only a point that is freed under format 5 counts.
