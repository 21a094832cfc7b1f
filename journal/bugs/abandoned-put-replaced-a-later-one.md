# A write that was sent into a cut undid a later one

**Found by** a model that wrote none of the code. It was known, and thought rare.

**Showed as** a confirmed object that was replaced or deleted when a client's link healed. It hit every request that fits one TCP segment.

**Cause.** The node looked once whether the client was still there, and TCP delivers the hanging up after the request.

**Fix.** The node finds out how long a request may have been held up, and the leader [refuses it if its key has changed since](../held-up-writes.md).

**Test.** `TestARequestIsInDoubtOnlyIfItMayHaveBeenHeldUp`, `TestAWriteThatTheNetworkHasHeldUpUndoesNoLaterOne` and `TestAClientThatPausesInEachBodyGetsThroughToABusyKey`.

**Cost.** A living client whose request looks held up gets one 503 if its key has just changed.
