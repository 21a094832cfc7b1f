# A connection's late first request hid the delay of its next

**Found by** a model that wrote none of the code. The fix for [writes that are held up](../held-up-writes.md) had left this gap.

**Showed as** 30 of 30 given-up writes that undid later ones, in a second cut.

**Cause.** One old date was taken for a slow clock.

**Fix.** A wrong clock is believed only after two dates that agree.

**Test.** `TestARequestIsInDoubtOnlyIfItMayHaveBeenHeldUp`.

**Cost.** With a wrong clock, a connection's second write can be in doubt too.
