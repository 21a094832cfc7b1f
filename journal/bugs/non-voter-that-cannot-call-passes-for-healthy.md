# A node without a vote that could call only the leader passed for healthy

**Found by:** A model that tried, on real processes, the leads that earlier fixes had left.

**Showed as:** In a site of four, a firewall dropped the fourth node's connections to both followers. The other three said healthy, and it said that two were down.

**Cause:** Only voters named the nodes that they [cannot call](node-that-cannot-call-counts-as-up.md), and only the voters among those.

**Fix:** Every member names every member that it cannot call, and `status` gives that as a problem. The margin of voters still counts only pairs of voters.

**Test:** `TestANodeWithoutAVoteNamesThoseThatItCannotCall`.

**Cost:** When a node dies or returns, all nodes probe each other once more, and not only the voters.
