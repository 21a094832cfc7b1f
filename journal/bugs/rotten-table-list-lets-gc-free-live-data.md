# One rotten bit at one node let a collection free live data at all nodes

**Found by** A model that wrote none of the code, comparing it with its libraries.

**Showed as** A bit flipped in `consensus/MANIFEST-*`, and the site restarted with that node as its leader. `gc` freed the packs of a snapshot that nobody had forgotten.

**Cause** Pebble opened the database with a stretch of its history missing. Collection took its roots from the leader's state alone, which was compared with the others' only a minute later.

**Fix** A node [proves its state](../whole-state.md) before it starts, and most voters must hold the same state before a verdict, a drop or a release.

**Test** `TestADamagedFolderIsRefusedOrIsAnOldOne`, `TestAMemberWhoseStateDiffersDoesNothingIrreversible` and `TestALeaderSendsNoStateThatHasLostARow`.

**Cost** Each start reads the whole state.
