# On a slow link a long file list was fetched again and again, and its snapshot never arrived

**Found by:** A model that wrote none of the code, testing the mesh.

**Showed as:** 15.5 MB of manifest over 400 kbit/s was not listed after 500 s, with 24 MB carried.

**Cause:** A page of a plan held up to 16 MiB of manifest nodes. It was one call outside the scheduler, with a limit of five minutes, and nothing was kept of one that was cut short.

**Fix:** A plan only names the nodes, cut into segments. Its pages (70 KB for the first, 560 KB after that) wait for a link in the scheduler, and the nodes travel as ordinary segments. Up to 32 KiB of nodes come with the plan. A walk of the tree level by level would have needed no plan, but takes a round trip for each level. At first a newer snapshot waited through all 25 tries of an older one's failing plan. It now starts at the first failure.

**Test:** `TestAFileListIsKeptAsFarAsItHasCome` in `internal/mesh/replicate`, and `TestANewestDoesNotWaitForAnOlderOneWhosePlanHasFailed` in `internal/mesh/schedule`.

**Cost:** A plan with more than 32 KiB of nodes takes one more round trip, and each node's name and bases cross twice. The nodes wait for a flush as chunks do, which is up to 2 s while the links are busy. The call between sites has changed.
