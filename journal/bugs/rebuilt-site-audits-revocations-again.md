# A site that starts empty and cut off enters each earlier revocation in the audit log again, as the act of one of its nodes.

**Found by:** A model that wrote none of the code, testing revocations.

**Kind:** wrong answer

**Promise:** `audit` "shows every change that an operator asked for" (docs/security.md).

**Showed as:** Three hosts are revoked. A site is wiped and starts with its `revoked.txt` before it reaches another. Afterwards the log at every site has six `access/revoke` entries, three of them by `node s0-1`, dated at the rebuild. Revoked operators get one too, and all those keys are entered as revoked nodes for good. 90620ca had three entries.

**Cause:** `restoreRevocations` enters the keys before the site has the register. `incomplete` in `internal/admin/access/complete.go` then finds no role for them, takes each for a bare key that an earlier release revoked, and has it revoked again.

**How to avoid it:** Ignore `access/revoke` entries that a node has made.

**Fix:** None yet.
