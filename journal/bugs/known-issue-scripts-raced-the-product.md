# The scripts of known issues raced the product

**Found by** CI, in which one script failed its set-up by chance. A model that wrote none of them then read them all.

**Showed as** that one failure. The other races come from reading. One of them was then made to fail, by a site that took 45 s to return.

**Cause and fix.**

| The script relied on | Now |
|---|---|
| A backup getting past one folder in 0.3 s, and taking 3 s over the next files | It waits for a lease on a file between the two folders, and is stopped once it has closed the first. |
| A new site having its newest format on when it is healthy, which comes up to a second later | Every mesh waits for the format. |
| A backup on the shared disk hearing few of other tests' renames | It has its own disk. |
| A node having stopped 0.2 s after its signal | The script waits for that. |
| The node with the newest copy starting in time, and the site finding its loss in 15 s | That node starts first, and the script waits for the loss. |
| Every node having its shards, and none mending them while the others' were being damaged | The script waits for the shards, and pauses the nodes. |
| `status` always giving a leader, voters and the bytes stored | It is asked again. |
| A site being back within the 30 s that its host waits | The host keeps trying. |
| Two races being won within 6 and 20 tries | They get 30 and 200. |

**Test.** The scripts themselves. Their verdicts and controls are the same.

**Cost.** None. Nine scripts no longer upload 240 MB each.
