# `usage` says that a host added nothing, while its quota refuses it.

**Found by:** A model that wrote none of the code, testing the operator's tools. Its script was lost with a machine, so the test below showed the bug again.

**Kind:** wrong answer

**Promise:** `usage` shows what each host added last night. (docs/monitoring.md)

**Showed as:** A large backup is forgotten and freed on the same day. The quota goes on counting it, as it should, but `usage` and `report` do not.

**Cause:** They read the catalog's costs, which go with the snapshot. Only the quota read the leader's ledger of saved backups.

**Fix:** Both now read the ledger too. A first try counted a backup that had failed over once for each site, so it goes by the backup's key.

**Left:** Sites share that ledger only for hosts with a quota. For other hosts a freed snapshot counts only at the site that took it, until its leader changes. On real processes, [another site left it out for a host with a quota too](usage-omits-what-another-site-took.md).

**Test:** `TestLastNightIncludesASnapshotThatHasBeenFreed`.
