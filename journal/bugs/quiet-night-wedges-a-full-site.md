# A full site never takes the small snapshot that would replace a large one if the large one's last backup changed nothing

**Found by:** A model that wrote none of the code, testing retention and storage.

**Promise:** A site that is down to its kept room lets in, if it fits, a snapshot for which a policy would expire at least as many bytes (docs/runbook.md).

**Showed as:** Under `--keep-last 1`, s1 had 30 MB free and held a dump that took about 50 MB. It had been backed up twice, and the first of the two had expired. Later dumps were 1% longer, and took 8 MB. s1 took none of them, in spite of `policy apply` and `gc`, and s0 kept every night. If the large dump was backed up only once, they arrive.

**Cause:** Read from the code. `holdsAlone` in `internal/mesh/retention/replacements.go` subtracts stored bytes from plain ones, so the gain is negative whenever the successor is longer. The manifests are then meant to decide, but `replacements` first drops the case if `added[e.ID] < brought`. A snapshot that inherited its data from one that has expired added nothing, although it now holds all of it alone.

**Fix** A snapshot that built on another may hold more than it added. It counts as a replacement in doubt if the manifests show that it holds at least half of its size alone, and as much as the successor brings. Without the half, a full site would lend its kept room for every job that grows a little.

**Test** `TestAReplacementFreesAtLeastWhatItBrings`.

**Cost** If such a snapshot compresses far better than its successor, the site frees less than it took, once for each job.
