# A node that could not catch up showed the status, the metrics and the console's overviews to a revoked operator

**Found by:** Reading the code.

**Showed as:** A node whose disk hung passed on the leader's whole status to an operator whom the leader refused. One without a majority served its metrics, and every host's name and snapshots in the console.

**Cause:** These must answer without a majority, so the node went by its own state. It asked the leader for the status in its own name. The metrics checked the caller after one second, but waited eight for their figures.

**Fix:** What the site holds is shown only after a node that has caught up has checked the caller. A node that cannot catch up asks every node that it reaches whether to refuse the caller, and otherwise says only which nodes answer and what it waits for.
That much remains, because a node that is alone cannot tell a site without a majority, whose operators need it, from a majority that has revoked somebody without it.

**Test:** `TestANodeThatCannotCatchUpShowsNothingThatTheSiteHolds` and `TestANodeThatIsBehindPassesOnTheLeadersStatusOnlyToThoseWhomTheLeaderAdmits`.

**Cost:** Without a majority, the console has no pages of hosts or of other sites, and the metrics have none about calls or the process.
