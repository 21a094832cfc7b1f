# A forgotten snapshot came back after a rebuild had been cut short

**Found by** reading the fix for [a half-read catalog](half-read-catalog-hides-snapshots-for-ever.md).

**Showed as** a snapshot that every site listed again after `forget`, in the catalog's model. It was enough that one site heard of the `lacks` record before the forget, or read it again after a rollback.

**Cause.** The life that a site begins in place of a missed one is a revive, and so won over the forget as an undelete does.

**Fix.** The site notes which life its own stands in for. When a forget arrives that knew that life, it forgets the stand-in too. A held or locked one stays, since the forgetting site may have missed the hold.

Two other designs were dropped. Putting the new life off until the site is synced lets a checkpoint free the snapshot meanwhile. Withdrawing a stand-in when another's arrives lets two sites withdraw both.

**Test.** `TestAForgetAlsoEndsTheLivesThatReplaceAMissedOne`.

**Cost.** A row for each stand-in, while it lives.
