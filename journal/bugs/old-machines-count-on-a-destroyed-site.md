# The old machines of a rebuilt site say to stop them for good while they have the last copy, if a destroyed site had one too

**Kind:** lost data

**Status:** open

**Found by:** A model that wrote none of the code, testing the operator's tools.

**Promise:** If the old machines come back, "the sites copy what only they have". "Stop them for good when their `status` says so" (docs/disaster.md).

**Showed as:** s0 is behind, and lacks a snapshot that was confirmed at s1 with `--wait-for 2`. s2, which has the second copy, is destroyed, and s1 goes dark. s1 is rebuilt on other machines, and its old ones come back while s2 is neither rebuilt nor retired.
Their `status` says "other sites have all their snapshots, so stop them for good", and no site fetches the snapshot from them. They are scrapped, s2 is retired, and `site lost` lists it. If s2 goes before it has the snapshot, it is copied first.

**Cause:** `Leftovers` in `internal/snapshots/catalog/machines.go` neither offers nor waits for a snapshot that any other member claims, however long that has been silent. [`ONLY THERE`](only-there-counts-on-a-destroyed-site.md) makes the same mistake.

**Smallest fix:** Pass the sites that are in contact to `Leftovers`, and count only their claims.

**How to avoid it:** Keep them while any other site is out of contact and not retired.

**Test:** `test/known/operator/old-machines-count-on-a-destroyed-site.py`
