# `status` shows nothing under `ONLY THERE` for the site that has the last copy, if a destroyed site had one too

**Kind:** wrong answer

**Found by:** A model that wrote none of the code, testing the operator's tools.

**Promise:** A site may be wiped once "`status` at another site shows that it is in contact, and has no snapshots under `ONLY THERE`" (docs/promises.md).

**Showed as:** s0 is behind, and lacks a snapshot that s1 and s2 have. s2 is destroyed, and is neither rebuilt nor retired yet. `status` at s0 is healthy, warns that s2 is out of contact, and shows s1 in contact with `0 snapshots` under `ONLY THERE`. s1 is wiped, and the snapshot is lost.
If s2 goes before it has the snapshot, the figure is 1. An operator who also heeds "take no other site down" in docs/disaster.md, and first rebuilds s2, loses nothing.

**Cause:** `Shortfall` in `internal/mesh/expiry/counts.go` counts a snapshot only if exactly one member claims it, in contact or not. `report` leaves out the copies at silent sites, but `describePeers` in `internal/observe/status/mesh.go` does not.

**Fix:** `Shortfall` counts by the set of holders, also for the trash. A site's figure has each of its snapshots whose other holders are all out of contact.

**Test:** `TestOnlyThereDoesNotCountOnASilentSite` in `internal/observe/status`.

**Cost:** While a site is merely cut off, the figures of the others may be too high. A snapshot that only two silent sites have counts for both.
