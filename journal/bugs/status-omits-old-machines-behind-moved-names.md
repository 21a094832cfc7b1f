# `status` does not show the old machines that wait behind a rebuilt site's DNS names

**Found by:** A model that wrote none of the code, testing the gaps that earlier fixes left.

**Kind:** wrong answer

**Promise:** `status` names each problem (docs/runbook.md).

**Showed as:** A site is cut off, confirms a backup and goes dark. It is rebuilt, and its DNS names are pointed at the new machines. The old ones come back and wait with the only copy. Both sites are healthy, with no warning, and the sign is in the old machines' logs. With names of their own for the new machines, the backup is copied.

**Cause:** `checkAddress` in `internal/site/consensus/join.go` gives its advice to the caller, and the leader keeps no note of the refusal.

**Fix:** Each node remembers the old machines that call it, and `status` warns of them. See [Which machines are the site](../lineage.md).

**Test:** `TestOldMachinesKeepTheirDataIfTheirAddressesLeadToTheNewOnes`.
