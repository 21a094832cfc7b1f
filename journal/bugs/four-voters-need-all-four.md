# A site of five that has restarted with four voters needs all four after another power cut.

**Found by:** A model that tried, on real processes, the leads that earlier fixes had left.

**Kind:** hang

**Showed as:** One node of five is away for 15 s, and loses its vote. After a power cut it is back, and another is not. Four of five nodes run, and the site waits for the fifth. `status` names it, and `node recover`. Nothing is lost.

**Cause:** `leastCopies` in `internal/site/consensus/coldstart.go` allows for a leader that had one voter fewer than the founder has applied. With four voters a commit may then be on only two disks: the silent one, and one that is an old copy. See [restarts](../restarts.md#a-cold-start-without-some-voters).

**Fixed in part:** The membership notes the node that was demoted, until the voters next change. If that node waits on the disk that it had then, a cold start goes by the rule for five voters, or for seven.

**Why that is safe:** Take the first commit that the best log lacks. The founder has every change of the membership before it, and a leader is at most one change behind its own log.
So that commit's leader had the four voters, or those and the demoted node, and the commit is on three of the five disks. One is silent and one may be an old copy, so a third answers with it, and the best log has it after all.
Two such cold starts share three nodes. One that goes by endings has three of the four voters, and shares two. So one of those remembers its pledge.

**The rest:** Four voters that came from a cold start, a promotion or a restart still needed all four. The leader now [settles the voters](../cold-start-model.md) after each change, and three of four are then enough.

**Test:** `TestFourNodesOfFiveRestartASiteAlthoughOneHadLostItsVote` and `TestADemotedMemberCountsInAColdStartOnlyWhileNoLeaderCanHaveHadFewerVoters`, and `TestASiteThatRestartedWithFourVotersRestartsWithoutAnyOneOfThem` for the rest.

**Cost:** None.
