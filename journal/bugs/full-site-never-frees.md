# A site that took no copies and was 1,000 snapshots behind could not be collected

**Found by** a model that wrote none of the code, testing the mesh.

**Showed as** a `gc` that freed nothing and said "let the site catch up", at a site that had no room to catch up. It stored 145 MB where 28 MB were kept.

**Cause.** Collection yielded to a backlog unless a node could not take one more pack. Copies stop much earlier, at the room that a site keeps for its own hosts. In between, each waited for the other.

**Fix.** A site that lacks snapshots and has no room for copies counts as full while it collects. It fetches the manifests however many they are, and spares nothing for interrupted work.

**Test.** `TestASiteThatTakesNoCopiesCollectsHoweverFarBehind`.

**Cost.** Those manifests take some of the kept room, and an interrupted backup at such a site may have to send its data again.
