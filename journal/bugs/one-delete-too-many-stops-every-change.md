# One batch of deletes too many stopped every change

**Found by** A model that wrote none of the code, before any release had the bug.

**Showed as** Other files had filled a site's disks. After one batch of deletes had got 503, so did every single delete, and the site confirmed no `forget`.

**Cause** The batch had taken effect, but did not fit in the reserve. A copy of the state can't skip a change.

**Fix** [Deletes are refused before they could use the reserve up](../confirm-what-is-recorded.md#refuse-before-the-reserve-is-gone).

**Test** `TestASiteOnBrimfulDisksGetsOutByForgettingAfterRefusedDeletesAndRestarts`.

**Cost** A reserve holds about a third as many deletes.
