# A slow upload got 503 on every try at a busy site

**Found by** a model that wrote none of the code. The fix for [writes that are held up](../held-up-writes.md) had caused it.

**Showed as** rclone at 40 kB/s failing three times on a key that nobody else wrote.

**Cause.** Its whole body counted as one silence, and another host's deletes made the leader forget the key and the refusal.

**Fix.** Only the body's last bytes count, and the leader remembers each bucket's last change and refusals.

**Test.** `TestAWriteThatTheNetworkHasHeldUpUndoesNoLaterOne`.

**Cost.** A little memory at the leader for each bucket.
