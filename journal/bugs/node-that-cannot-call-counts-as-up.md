# A node that can't call its peers counts as up, so `status` says healthy and safe to stop a node, and stopping one stops the site

**Found by:** A model that wrote none of the code, testing the core.

**Kind:** wrong answer

**Promise:** When `status` says that it is safe, a node can be stopped. Healthy means that all nodes are up and caught up (docs/runbook.md, `status --help`).

**Showed as:** In a site of three, a firewall rule dropped one follower's connections to the other two, while it accepted theirs. 20 s later `status` said healthy and safe to stop a node, with no warning.
After SIGTERM to the other follower the site had no leader, and a backup exited 10. With all three running, commands took 10 to 30 s, and a copy from another site once over a minute.
If the node is cut off in both directions, `status` calls it down and nothing is slow.

**Cause:** `Group.up` in `consensus/group.go` asks only whether the node answers this one's probe and says `Ready`. Raft's replies travel on the node's own connections, and never arrive.
Neither `Margin` nor `describeNodes` looks at the leader's `Match` for the node or at the node's `Stage.Led`, and `lagLimit` allows 20,000 entries. `Live` also gives it work.

**Fix:** Only the node itself can tell. One that still gets heartbeats when its probes of the leader have failed for two seconds is not ready, and says why, so the others and the hosts go around it.
Failed probes alone would not do, since every follower would then stop being ready when the leader dies. The twin is two voters that both reach the leader and not each other: stopping the leader stopped the site.
So each voter names the voters that it cannot call, `Margin` does not count it, and `status` gives that as a problem. Such a voter keeps its vote, even if a learner could take it.

**Test:** `TestANodeThatHearsItsLeaderButCannotCallItIsNotUp`, `TestTwoVotersThatCannotTalkLeaveNoneToSpare`. A first version cut the call with the guard of the tests, which cuts both ways.

**Cost:** In a site of five voters, one pair that cannot talk makes `status` say that no node may be stopped, although one could.
