# A site that starts empty and cut off enters each earlier revocation in the audit log again, as the act of one of its nodes.

**Found by:** A model that wrote none of the code, testing revocations.

**Kind:** wrong answer

**Promise:** `audit` "shows every change that an operator asked for" (docs/security.md).

**Showed as:** Three hosts are revoked. A site is wiped and starts with its `revoked.txt` before it reaches another. Afterwards the log at every site has six `access/revoke` entries, three of them by `node s0-1`, dated at the rebuild. Revoked operators get one too, and all those keys are entered as revoked nodes for good. 90620ca had three entries.

**Cause:** `restoreRevocations` enters the keys before the site has the register. `incomplete` in `internal/admin/access/migrate.go` then finds no role for them, takes each for a bare key that an earlier release revoked, and has it revoked again.

**Fix:** Every revocation now carries the mark that it is complete, whatever the role, and `revoked.txt` keeps the mark. The leader adds it to earlier releases' revocations of hosts and operators, without an audit entry.
Waiting for the register would not have been enough: on older disks, or in a mesh of one site, the credential's entry never comes back.
The leader also completes nothing while its site replays history, where an old revocation comes long before its mark.

**Test:** `TestARevocationThatIsEnteredAgainIsNotAuditedAgain`, `TestRevocationsThatAreEnteredAgainStayAsTheyWere` and `TestASiteCompletesNothingWhileItReplaysHistory`.

**Cost:** One more record, and one more line in `revoked.txt`, for each revoked credential.

**Still so:** A site that loses its disks between hearing of an earlier release's revocation and marking it, about half a second, takes that key for a bare one.
