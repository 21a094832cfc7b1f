# A mount gave I/O errors for a snapshot that its site had dropped

**Found by:** A model that wrote none of the code.

**Showed as:** Reads below an open folder failed, although the keeper listed the snapshot.

**Cause:** A snapshot got other sites only if the first did not list it at that time.

**Fix:** Each has all sites inside its fence, with those that list it first.

**Test:** `TestPinsMoveOnFromASiteThatHasDroppedTheSnapshot`.

**Cost:** None.
