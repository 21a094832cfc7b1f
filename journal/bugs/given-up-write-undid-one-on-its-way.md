# A write that was given up undid a later one that was still on its way from another site

**Found by** a model that wrote none of the code.

**Showed as** the old value at every site, after a client had given a write up, and had written the key again at another site.

**Cause.** A request that looked held up was checked only against what its own site showed.

**Fix.** The site asks the bucket's other keepers when their clients last changed the key, and answers 503 if that was after its client may have left. If the other site is cut off, [no answer is right](../held-up-writes.md#what-no-site-can-tell).

At first I left out writes whose body was held up, since those rank by the start of their pause. A tester showed that they still undid a later delete: a put that a delete has not seen survives it, whatever their ranks. They are now checked too, and a slow client's second try passes as it does beside a busy key at its own site.

**Test.** `TestAWriteThatWasHeldUpUndoesNoLaterOneThatIsStillOnItsWay`.

**Cost.** A write that looks held up, as a presigned one on an idle connection does, or one with a pause near the end of its body, waits for a round trip to the farthest keeper. In the first seconds of a cut it waits for a second and four round trips. It is refused only where it would have been once the other write had arrived.
