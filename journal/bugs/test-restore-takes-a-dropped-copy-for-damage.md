# A test restore took a dropped copy for lost data

**Found by:** A model that wrote none of the code.

**Showed as:** `report` said "test failed" at every site, although the keeper's copy was whole.

**Cause:** A missing chunk was excused only if the snapshot had expired meanwhile.

**Fix:** A copy that has been dropped is no result, and the command goes on at a site that has it.

**Test:** `TestACopyThatIsDroppedDuringItsTestIsNotDamaged`.

**Cost:** None.
