# Small superseded snapshots went before the newest

**Found by** `TestAWindowOfHistoryIsAsQuickAsAllOfIt`, which failed in 4 runs of 60. The newest snapshots took 1.21 to 1.255 times their bound, and its limit was 1.25.

**Cause of the spread.** The test's model has one thread and fixed seeds, but the scheduler went through Go maps. Their order chose which history stayed in the window, and broke ties in the links' queues.

**Cause of the delay.** After a cut the catalog arrives oldest first, so each job's oldest snapshot begins as its newest. Once checked, it makes way for a later one, unless it needs at most 1 MiB, which is as soon fetched as given up.
That is true of one snapshot, and not of a hundred. Nine filled the link ahead of the newest, and history then took its tenth as well.

**Fix.** The scheduler keeps whatever it goes through in the order in which it was added (`ordered.go`). And the 1 MiB counts what the links owe already.

| | Each newest, over the bound | All, over the bound |
|---|---|---|
| Before, in 60 runs | 1.214 to 1.255 | 1.001 |
| With ordered maps, in 20 runs | 1.214 | 1.001 |
| **And counting what is owed** | **1.153** | 1.003 |

History's tenth alone makes 1.11. The rest is the 0.4 s for which a dataset waits for the catalog to settle. No other figure of the package's tests moved with the second change.

**Test.** That test's limit is now 1.18, which fails without the second change. `TestEqualRunsListEverySnapshotAtTheSameMoment` fails without the first.

Three runs of the whole package now log the same 87 figures.

**The neighbours.** Every comparison that can fail a test was logged in `replicate`, `wan`, `rpc` and the lab's `links`, over three to eight runs on a busy machine. Of 117, nine varied.
The nearest to their limits were 0.77 to 1.53 s against 8, and 1.00 to 1.15 s against a least of 0.5. The others are far off, or hold by construction. Two runs of the tiny real night gave equal figures.
