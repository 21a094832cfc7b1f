# A full site never takes the small snapshot that would replace a large one if the large one's last backup changed nothing

**Found by:** A model that wrote none of the code, testing retention and storage.

**Kind:** hang

**Promise:** A site that is down to its kept room lets in, if it fits, a snapshot for which a policy would expire at least as many bytes (docs/runbook.md).

**Showed as:** Under `--keep-last 1`, s1 had 30 MB free and held a dump that took about 50 MB. It had been backed up twice, and the first of the two had expired. Later dumps were 1% longer, and took 8 MB. s1 took none of them, in spite of `policy apply` and `gc`, and s0 kept every night. If the large dump was backed up only once, they arrive.

**Cause:** Read from the code. `holdsAlone` in `internal/mesh/retention/replacements.go` subtracts stored bytes from plain ones, so the gain is negative whenever the successor is longer. The manifests are then meant to decide, but `replacements` first drops the case if `added[e.ID] < brought`. A snapshot that inherited its data from one that has expired added nothing, although it now holds all of it alone.

**How to avoid it:** Add room, or forget the old snapshot by hand.

**Fix:** None yet.

**Test:** `test/known/storage/quiet-night-wedges-a-full-site.py`
