# A client whose clock was set right lost to its own earlier write

**Found by** a model that wrote none of the code. The fix for [writes that are held up](../held-up-writes.md) had caused it.

**Showed as** the earlier of two writes at sites that were apart winning their merge.

**Cause.** A write was ranked back by the delay that its date showed.

**Fix.** No rank depends on a client's clock. A write whose date shows a long delay is refused.

**Test.** `TestARequestIsInDoubtOnlyIfItMayHaveBeenHeldUp`.

**Cost.** A client whose clock is set back can get one 503 on each connection that it keeps.
