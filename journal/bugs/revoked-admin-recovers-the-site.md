# A revoked administrator restarts a site from a node that missed the revocation, restores files, and discards the backups confirmed since

**Found by:** A model that wrote none of the code, testing the operator's tools.

**Kind:** security

**Promise:** A revocation holds at once within a site. Only `status`, `/metrics` and the overviews of the console answer at a node that cannot catch up (docs/security.md).

**Showed as:** s0-3 is down while ada is revoked and a host backs up. After a power cut s0-3 is the first to start. With the revoked profile, `node recover --without s0-1,s0-2` exits 0 and a restore succeeds. When the other two start, they join the recovered site, which is healthy and does not list the confirmed backup.

**Cause:** `Log.intercept` in `internal/admin/audit/calls.go` leaves out `vetAfresh` for a `RecoverRequest`, so the caller is judged by the old state of one node. That state then becomes the state of the site. Recovery from a minority asks for nothing more, such as the kit.

**How to avoid it:** Bring back a node that is down as soon as you have revoked an administrator.

**Fix:** None yet.

**Test:** `test/known/operator/revoked-admin-recovers-the-site.py`
