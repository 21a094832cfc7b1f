# A copy of an object onto itself undid a confirmed PUT

**Found by** a model that wrote none of the code. No recent fix caused it, but the order of arrivals made it more likely.

**Showed as** old bytes for good in over half of 100 tries, when one client put a key while another replaced its metadata.

**Cause.** The copy read the object, and later wrote it whatever the key held by then.

**Fix.** It names the version that it read, and gets 503 if that is no longer current. No write counts as replaced by it.

**Test.** `TestACopyOntoItselfUndoesNoWriteSinceItsRead`.

**Cost.** Such a copy has to be repeated beside a writer of its key.
