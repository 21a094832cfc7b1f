# An export at a branch failed when one of its hosts backed up again

**Found by:** A model that wrote none of the code.

**Showed as:** It exited 1 with "does not list snapshot", although the keeper had that.

**Cause:** It took no pin and knew one site, and a dropped copy has no trash period.

**Fix:** It pins each snapshot in its turn, and goes on at another site if the first has dropped it.

**Test:** `TestPinsMoveOnFromASiteThatHasDroppedTheSnapshot`.

**Cost:** A pin and one more round trip for each snapshot.
