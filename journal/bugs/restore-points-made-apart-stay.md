# Restore points that were made apart stayed for ever

**Found by** `TestTheSpaceOfDeletedObjectsIsFreedInTheEnd`, which gave up twice on a busy machine. Over twenty further runs did not repeat that, so the cause comes from reading, and from a test that forces it.

**Cause** A site makes a restore point of another's seal if the origin's point is late. If both then make one, they are siblings. A policy lets a point give way only to a descendant, and a bucket that no longer changes got none.

**Fix** While a bucket's points have several heads, the origin of its seal makes one more.

**Wrong guess** The first test deleted an object during the cut. It passed without the fix, since that change earns a new point anyway.

**Test** `TestRestorePointsThatWereMadeApartGetACommonSuccessor`.
