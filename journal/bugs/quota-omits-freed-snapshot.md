# A quota left out a freed snapshot that `usage` counted

**Found by** A model, reading the code while it traced [another failure](new-leader-forgets-uploads.md).

**Showed as** A host without a quota added 3 MiB, the leader changed, and the snapshot was freed. Under a new quota of 5 MiB, it then saved 4 MiB more. The release c806e23a does the same.

**Cause** The quota knew of freed snapshots only from the leader's attempts, and not from the catalog's costs of freed snapshots.

**Fix** The quota reads both, and counts each backup once.

**Test** `TestAQuotaCountsAFreedSnapshotOnce`.

**Cost** An index of those costs by host, so that an upload reads only its own host's. It has one row for each freed snapshot of the last day.
