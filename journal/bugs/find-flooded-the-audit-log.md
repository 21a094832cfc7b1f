# One search wrote an audit entry for each snapshot

**Found by:** A model that wrote none of the code, playing an administrator.

**Showed as:** 150 entries for one `find`. By calculation, two searches of 660,000 snapshots would push out the whole log.

**Cause:** Each snapshot that a run read had its own entry.

**Fix:** A run of `find` has one entry at each site that it reads, with its patterns and options sealed. Any caller can claim to be searching, so the node checks that the reply holds only manifest nodes. File data gets an entry as before.

**Test:** `TestOneSearchIsOneAuditEntry` in `test/security`, and `TestFileDataIsNoPartOfASearch`.

**Cost:** The node decodes what it sends to a search. `audit ID` no longer shows the searches that covered a snapshot without naming it.
