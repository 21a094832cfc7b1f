# The drill accepted the loss of disks that it was about to bring back

**Found by** seed 5 of the simulation's world `parity`.

**Showed as** a site that no longer listed its snapshots.

**Cause.** The drill was wrong. It does what `status` advises once a site has been unhealthy for 15 s. Here that was `disk accept-loss`, which is for disks that are gone for good, while its own fault had only unmounted them.
The site then hid the snapshots, as it had been told to.

**Fix.** The drill does not take that advice during that fault. No check has changed.

**Test.** None of its own.

**Cost.** None.
