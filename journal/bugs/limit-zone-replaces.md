# A cap for the same hours in another zone silently replaced the first

**Found by** A model that wrote none of the code, testing the mesh.

**Showed as** Both `limit set` commands exited 0, and only the second cap was left.

**Cause** The setting's key had the span as text, and no zone.

**Fix** A cap is found by its link, its parsed span and its zone, whatever key it was stored under, so caps that the last release stored are still replaced and removed. `limit remove` without `--zone` matches any zone, as it did.

**Test** `TestALimitReplacesOnlyThatOfTheSameHoursAndZone`.

**Cost** None.
