# `usage` leaves out a freed backup that another site took, with or without a quota

**Found by:** A model that wrote none of the code, testing the gaps that earlier fixes left.

**Kind:** wrong answer

**Promise:** `usage` shows what each host added last night. The manual makes an exception only for hosts without a quota (docs/monitoring.md).

**Showed as:** A backup of 8 MB at s0 is copied, forgotten and freed. `usage` shows 8 MB at s0 and none at s1. For a host with a quota of 20 MiB that was still so after 70 s, and s1 then refused it a backup of 16 MB.

**Cause:** `ledger.judge` in `internal/admin/usage/ledger.go` tells other sites only of hosts with a quota. And `ledger.unsaved` goes only through the hosts that have attempts at its own site, so it misses what it was told.

**Fix:** For hosts with a quota it now goes through what it was told too, which `TestLastNightIncludesASnapshotThatHasBeenFreed` shows. For the others the bug is open: the catalog would have to keep a freed snapshot's cost until its night is over.

**Test:** `test/known/operator/usage-omits-what-another-site-took.py`.
