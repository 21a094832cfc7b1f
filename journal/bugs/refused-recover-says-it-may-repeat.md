# A refused `node recover` took ten seconds, and said that a node may repeat it

**Found by:** A model that tried, on real processes, the leads that earlier fixes had left.

**Showed as:** With one node of three up and no kit, the command was refused at once, waited 10 s, and then warned that a node which did not answer may repeat the change.

**Cause:** A command whose change went unanswered at some node ends its run at the site, which takes a leader. A node that had refused the connection counted as such a node, for any command.

**Fix:** A node from which no byte has ever arrived cannot have the request. And a recovery is never settled: it does nothing at a site that runs, and no run can be ended at one that does not.

**Test:** `TestOnlyAChangeThatMayStillHappenIsSettled`.

**Cost:** None.
