# `hold` says that no other site has heard of it, although one has, if the node that took the command has no route to the other sites

**Found by:** A model that wrote none of the code, testing the core.

**Kind:** wrong answer

**Promise:** `undelete` and `hold` exit 4 if no second site has heard of them within eight seconds (docs/retention.md). A site carries on when one node alone can't reach another site (CHANGELOG.md).

**Showed as:** One follower of s0 had no route to s1. The sites were in contact, and `status` was healthy. A `hold` that happened to reach that node waited eight seconds and exited 4 with
"no other site has heard of that yet", while s1 showed the hold. Nothing is lost.

**Cause:** `Gossip.AwaitWitness` in `gossip/ask.go` opens connections of its own from the node that serves the request, and does not ask what the leader's links have had confirmed.

**Fix:** The leader's contacts say how far each site has got, and `AwaitWitness` asks for them five times a second beside its own connections.

**Test:** `TestANodeWithNoRouteToAnotherSiteLearnsOfAWitnessFromItsLeader`

**Cost:** None.
