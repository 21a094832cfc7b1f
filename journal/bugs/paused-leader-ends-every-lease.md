# A leader that woke from a pause revoked pins that nobody could have renewed

**Found by:** The simulation, in seed 5 of the world `images`.

**Showed as:** A served disk's reads failed for good. Its snapshot had been forgotten, with a trash period of a second.

**Cause:** One of three nodes was down, and the leader was paused for over a lease. It still led when it woke, and counted the pause against every pin.

**Fix:** The leader counts at most five seconds between two looks at the pins.

**Test:** That seed, and `TestALeadersPauseEndsNoLease`.
