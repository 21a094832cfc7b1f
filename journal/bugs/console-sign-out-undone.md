# A sign-out at a node without a majority was undone by a restart

**Found by** a model that wrote none of the code, testing retention and the console.

**Showed as** a copied cookie that worked again.

**Cause.** The ended session was only in memory until a majority could record it.

**Fix.** Each node that hears of it keeps it on disk until it is recorded. Nodes that are out of reach cannot know, and honour the cookie until a node that knows is with a majority; the page says that the site could not record the sign-out yet.

**Test.** `TestASignOutWithoutAMajorityOutlastsARestart`.

**Cost.** A folder `signed-out` in the data folder, with an empty file for each such session.
