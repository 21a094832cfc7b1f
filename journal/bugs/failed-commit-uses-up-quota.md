# A commit that fails inside the gate counts against the host's quota, and twice if its data is sent again.

**Found by:** A model that tried, on real processes, the leads that earlier fixes had left.

**Showed as:** Under a quota of 5 MB, the disks lose a backup's 4 MB between the quota's consent and the gate. The gate notices, and the host sends them again. That is refused for the quota. So is a backup of 2 MB afterwards, although nothing has been saved. No backup is confirmed wrongly.

**Cause:** `decide` in `internal/admin/usage/claim.go` marks the attempt as settled and forgets its uploads, and nothing tells the ledger that the gate then refused.

**Fix:** Both parts are in `usage/setback.go`. Each try of a commit has a name, and one that fails withdraws its own consent. The attempt is unsettled once no try has any, and counts as saved again if the catalog shows it after all.

A commit that finds chunks missing tells the ledger, which then lets the backup send up to its quota again. The ledger keeps no names, but it counts the chunks that a backup has brought. If the next commit has receipts for fewer different chunks than that, the rest came twice, and their share of what was added since is taken back.
That also covers data that is lost before the first commit, which was charged twice too. The refund counts like an abandoned backup, so three quotas bound it.

**What was rejected:** Merely taking the mark back, since another try may be in the gate. A refund of all that a commit finds missing, since a resumed backup may have receipts for chunks that were collected, and has not paid for those.

**Test:** `TestAHostPaysOnceForWhatItsSiteLosesDuringTheBackup`, `TestACommitThatFailsInTheGateLeavesTheQuotaToTheNext` and `TestChunksThatAreAskedForAndWereNeverSentArePaidFor` in `internal/front`, and `TestABackupCountsAsSavedWhileAnyTryOfItsCommitIsInTheGate`.

**Cost:** One more call to the leader for a commit that fails or finds chunks missing. A failing one waits up to 20 seconds for it. If that call fails too, or the node dies inside the gate, the ledger can't know the outcome, and goes on counting the backup.
