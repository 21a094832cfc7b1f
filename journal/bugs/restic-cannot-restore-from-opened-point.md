# restic could not restore from an opened restore point by the manual's recipe

**Found by** a model that wrote none of the code, testing buckets.

**Showed as** "unable to create lock in backend" after 45 s.

**Cause.** restic writes a lock before it reads, and an opened point is read-only. CI ran the recipes, and opened points, but never the one on the other.

**Fix.** The recipe restores with `--no-lock`, which is restic's way to read a read-only repository. Without it restic still fails there. To accept its lock, an opened point would have to store objects of its own, or confirm a write that it drops.

**Test.** `test/s3-clients restic` runs the recipe on an opened point.

**Cost.** A restore no longer holds off a prune that runs at the same time.
