# `seed import` without `--site` gave the disks to the profile's first site

**Kind:** wrong answer

**Found by:** A model that wrote none of the code, as a lead. The model that fixed it showed it on real processes.

**Showed as:** Disks that were exported for the second site were taken in by the first, which had written them. The command exited 0, and the site that needed them got nothing.

**Cause:** The import chose its site as any command does, and never read for which site the label says that the disk is.

**Fix:** Without `--site`, the labels choose the site. If they differ, the import is refused.

**Test:** `TestDisksGoToTheSiteOnTheirLabel`.

**Cost:** The import fails if that site is down, or the profile lacks it.
