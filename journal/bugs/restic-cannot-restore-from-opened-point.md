# restic could not restore from an opened restore point by the manual's recipe

**Found by** a model that wrote none of the code, testing buckets.

**Showed as** "unable to create lock in backend" after 45 s.

**Cause.** restic writes a lock before it reads, and an opened point is read-only. CI ran the recipes, and opened points, but never the one on the other.

**Fix.** An opened point that has a repository of restic takes its locks. They are stored with the opening, at that site only, and go when it is closed. The point's own locks are hidden, since an exclusive one would stop every restore, and `--before` brings back all that were deleted. A first fix only put `--no-lock` into the recipe.

**Test.** `TestAnOpenedPointTakesResticsLocksAndNothingElse`, and `test/s3-clients restic` with the real program on its defaults.

**Cost.** The store knows the names of restic's locks. An opened point keeps at most 64 of them, and needs format 5 for that.
