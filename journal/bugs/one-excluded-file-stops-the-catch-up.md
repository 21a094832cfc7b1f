# One excluded file made a catch-up keep its folder's deleted files, in silence

**Found by** a model that wrote none of the code.

**Showed as** a deleted `db-wal` that stayed beside an excluded `sort.tmp`, with no warning.

**Cause.** A snapshot says that a folder had something left out, but not what. So `restore-hosts` can't tell, and it kept the files without a word.

**Fix.** It still keeps them, names one, and removes them once a later snapshot can tell.

**Test.** `TestAsAnAdministratorWould/restore-hosts-leftovers`.

**Cost.** None.
