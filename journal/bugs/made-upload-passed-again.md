# A refused upload could undo a later write even after another try of it had been made

**Found by** reading [the rule for repeats](../held-up-writes.md#how-it-works).

**Showed as** a test in which a client's second try went into a cut, its third got through, and it wrote the key again. The second try then arrived, and became the current version.

**Cause.** A refusal let the same bytes pass for an hour, however often they had been written since.

**Fix.** Once any try has been made and the key has changed again, the refusal no longer counts. That covers every client that repeats a write until it is confirmed.

**Test.** `TestARefusedUploadThatHasBeenMadeSinceUndoesNoLaterWrite`.

**Cost.** A slow client that uploads the same bytes to a busy key again gets one more 503.
