# `find` showed files of snapshots for which the audit log had no entry

**Found by** a model that wrote none of the code, testing access.

**Showed as** three hosts' files listed, and one entry. `diff` of two such snapshots left none, and `mount` served a second one from its cache.

**Cause.** Only a request for chunks is recorded, and these commands ask for nothing that they have read in another snapshot.

**Fix.** They read the snapshot's root from the site before they show anything of it.

**Test.** `TestEachOfIdenticalSnapshotsIsAudited` and `TestTheSiteHearsOfASnapshotThatTheCacheCouldServe`.

**Cost.** A round trip and an entry for each such snapshot, and one more round trip for the first read of a snapshot in a mount.
