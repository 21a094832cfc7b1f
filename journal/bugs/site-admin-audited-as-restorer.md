# Other sites logged a site's administrator as a restorer

**Found by** a model that wrote none of the code, testing access.

**Showed as** a search by her name that missed her reads.

**Cause.** The role was lowered before the entry was made.

**Fix.** The lowered identity keeps its name.

**Test.** `TestASitesAdministratorHasOneNameInEveryLog`.

**Cost.** None.
