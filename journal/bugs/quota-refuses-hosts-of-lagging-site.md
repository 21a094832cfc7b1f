# A site that is behind refuses the backup of a host that has changed nothing, if under 16 MB of its quota are left

**Found by:** A model that wrote none of the code, testing quotas.

**Promise:** A site that has yet to fetch a host's snapshots does not charge it for what the other sites have (docs/monitoring.md).

**Showed as:** A host's 30 MB had been at s0 for a week, and its quota was 10 MB a night. s1 was in contact with s0, and was fetching that snapshot over a slow link. The host's backup at s1, with 1 kB changed, exited 1 with
"this backup would take host web past its quota ...; leave out what has grown", while `usage` showed 4 KiB or nothing for that night. Once s1 has caught up, the same backup is saved.

**Cause:** The site lists no base, so the host sends everything. `ledger.charge` in `internal/admin/usage/ledger.go` lets an upload in by its size as it came, which is up to 16 MB, unless `Upload.Rebuilding` is set.
`discount` in `elsewhere.go` sets that only at a rebuilding site. So the fix of `quota-refuses-hosts-of-rebuilding-site` covers a site that is merely behind only while a whole upload fits into what is left of the quota.

**Fix** Any site that lacks some of the host's snapshots judges an upload by what is new to the mesh, as a rebuilding one did.

**Test** `TestAHostIsNotChargedForWhatItsSiteHasYetToFetch`.

**Cost** Meanwhile a host at its limit can tell from a refusal whether the mesh has a chunk, which docs/security.md already allows for.
