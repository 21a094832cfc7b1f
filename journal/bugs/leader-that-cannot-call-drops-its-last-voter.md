# A site of three stops when its leader is restarted, if a firewall drops one follower's new outgoing connections

**Found by:** A model that wrote none of the code, testing a firewall that lets open connections be.

**Kind:** hang

**Promise:** When `status` says that it is safe, a node can be stopped, and a site takes backups while a majority of its voters is up (docs/runbook.md). While at most one node is out, no request fails (docs/dev/drill.md).

**Showed as:** A rule dropped the SYN packets that s0-1 sent. A minute later `status` said that it was safe to stop a node, and the leader s0-3 was restarted with SIGTERM. s0-1 took the lead, and 15 s later the site had no leader.
All three nodes ran, two of them with no fault, and backups exited 10. That lasted for nearly four minutes, until the rule was removed. With the rule on s0-2, which is not handed the lead, backups go on.

**Cause:** To ask for s0-2's vote, `Feed.Open` takes the last idle connection to it from the pool. So Raft works between the two, while every probe of s0-2 fails. `oneWay` holds back only a follower, so s0-1 keeps the lead, and s0-3 can't join it.
`rank` in `internal/site/consensus/voters.go` calls both `gone` by their probes alone, although s0-2 acknowledges every entry. `nextVoterChange` then takes the vote from s0-2, which leaves s0-1 and the ended run of s0-3.
If it happens to pick the restarted node instead, the site runs on two nodes under that leader, and many backups take 20 s.

**How to avoid it:** Let the nodes of a site open new connections to each other; removing the rule ends the stop.

**Fix:** A leader that can't call a majority of its voters changes no votes. It hands the lead to a voter whose own probes say that it can call them all (`stepAside` in `reach.go`).

**Test:** `TestALeaderThatCannotCallMostVotersHandsOverToOneThatCan`.

**Cost:** None known.

**Left:** A leader that still reaches a majority [keeps a restarted follower down](leader-that-cannot-call-keeps-follower-down.md).
