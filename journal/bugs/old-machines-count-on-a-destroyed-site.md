# The old machines of a rebuilt site say to stop them for good while they have the last copy, if a destroyed site had one too

**Kind:** lost data

**Found by:** A model that wrote none of the code, testing the operator's tools.

**Promise:** If the old machines come back, "the sites copy what only they have". "Stop them for good when their `status` says so" (docs/disaster.md).

**Showed as:** s0 is behind, and lacks a snapshot that was confirmed at s1 with `--wait-for 2`. s2, which has the second copy, is destroyed, and s1 goes dark. s1 is rebuilt on other machines, and its old ones come back while s2 is neither rebuilt nor retired.
Their `status` says "other sites have all their snapshots, so stop them for good", and no site fetches the snapshot from them. They are scrapped, s2 is retired, and `site lost` lists it. If s2 goes before it has the snapshot, it is copied first.

**Cause:** `Leftovers` in `internal/snapshots/catalog/machines.go` neither offers nor waits for a snapshot that any other member claims, however long that has been silent. [`ONLY THERE`](only-there-counts-on-a-destroyed-site.md) made the same mistake.

**Fix:** `Leftovers` counts only the claims of sites that are in contact, by the rule of `ONLY THERE`, which is now `HeldBesides`. Machines that reach no member say to keep them, and make their offers once they reach one.

**Test:** `TestOldMachinesDoNotCountOnASilentSite` in `internal/snapshots/catalog`.

**Cost:** Old machines that are cut off say to keep them, also after they have said to stop them. Their advice follows a loss of contact only at their next look at their snapshots.

**Twin:** `site lost` too counted on a silent member, with only a warning, and an empty list allows stopping a retired site. It now lists what a running retired site has if no member that answers has it, also if that member is merely cut off. Shown by `TestARetiredSiteIsNotDismissedForTheCopyOfASilentOne` in `internal/mesh/expiry`, not on real processes.
