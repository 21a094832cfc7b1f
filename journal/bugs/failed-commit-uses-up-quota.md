# A commit that fails inside the gate counts against the host's quota, and twice if its data is sent again.

**Found by:** A model that tried, on real processes, the leads that earlier fixes had left.

**Kind:** wrong answer

**Showed as:** Under a quota of 5 MB, the disks lose a backup's 4 MB between the quota's consent and the gate. The gate notices, and the host sends them again. That is refused for the quota. So is a backup of 2 MB afterwards, although nothing has been saved. No backup is confirmed wrongly.

**Cause:** `decide` in `internal/admin/usage/claim.go` marks the attempt as settled and forgets its uploads, and nothing tells the ledger that the gate then refused.

**How to avoid it:** Raise the host's quota for that night with `quota set`.

**Fix:** None yet. Taking the mark back is not enough: another try of the same commit may be in the gate, and a failure such as a lost leader does not say whether the commit was made. And the ledger knows a repeat only by the names of a whole upload, while missing chunks come in other batches.
