# `forget --latest 1` at a lagging site ended the snapshot before the newest

**Found by:** A model that wrote none of the code.

**Showed as:** The bad newest backup stayed, and the good one went to the trash, with exit 0.

**Cause:** `forget` counted only what the site lists. So did `hold --remove` with `--site`. Release 0.6 has it too.

**Fix:** Both count all that the site knows of, and refuse if that selects a snapshot which they don't take.

**Test:** `TestLatestBesideASnapshotThatIsOnItsWay`.

**Cost:** The command must wait for the copy, go to another site, or name the ID.
