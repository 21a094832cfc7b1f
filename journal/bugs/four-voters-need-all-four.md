# A site of five that is down to four voters needs all four after a power cut.

**Found by:** A model that tried, on real processes, the leads that earlier fixes had left.

**Kind:** hang

**Showed as:** One node of five is away for 15 s, and loses its vote. After a power cut it is back, and another is not. Four of five nodes run, and the site waits for the fifth. `status` names it, and `node recover`. Nothing is lost.

**Cause:** `leastCopies` in `internal/site/consensus/coldstart.go` allows for a leader that had one voter fewer than the founder has applied. With four voters a commit may then be on only two disks: the silent one, and one that is an old copy. See [restarts](../restarts.md#a-cold-start-without-some-voters).

**How to avoid it:** Bring the node back, or start it on an empty disk, or run the `node recover` that `status` gives.

**Fix:** None yet, and the runbook now says that four voters are all needed. Counting three copies of four would lose a commit when the fourth voter has only just been promoted. It is not shown to be unavoidable: a founder that could prove that no leader still had three voters might go ahead.
