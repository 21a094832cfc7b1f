# A catch-up past a partial backup kept deleted files for good

**Found by** a model that wrote none of the code.

**Showed as** night 1's `db-wal` beside night 3's files, with exit 0 under `--verify`.

**Cause.** A partial or busy snapshot removes nothing, and the target's note then forgot the older snapshot.

**Fix.** The note keeps each older snapshot until its files are gone.

**Test.** `TestAsAnAdministratorWould/restore-hosts-leftovers`.

**Cost.** None.
