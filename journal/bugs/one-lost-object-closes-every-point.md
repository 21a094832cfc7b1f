# One lost object closed every restore point that had it

**Found by** a model that wrote none of the code, testing buckets.

**Showed as** a sound, deleted object that could not be got back, since `bucket points` no longer listed its points, and `bucket open` refused them.

**Cause.** A point was opened only while it was listed, which means whole.

**Fix.** A site opens any point of which it keeps the remains, and only reads of the lost objects fail. `bucket points` lists a point that no site has whole as damaged.

**Test.** `TestALostObjectCostsARestorePointOnlyThatObject`.

**Cost.** None.
