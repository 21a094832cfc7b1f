# The console said "in the trash" of a snapshot that the site had given up

**Found by** a model that wrote none of the code, testing retention and the console.

**Showed as** the same tag as for one that `undelete` can bring back.

**Cause.** The page did not read whether the site had released it.

**Fix.** It says "too late to undelete here".

**Test.** `TestPagesShowBadNews`.

**Cost.** None.
