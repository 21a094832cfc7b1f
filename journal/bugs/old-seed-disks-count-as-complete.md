# Seed disks of the second release were suspected of counting as a complete set

**Found by:** A model that wrote none of the code, as a lead.

**Showed as:** It does not happen. 81cd221 exported four snapshots onto two disks, and was destroyed and retired. The present program imported one disk, collected, imported the other and collected again. The first `gc` freed nothing and named the missing manifests, and all four snapshots were listed after the second import.

**Cause:** None. Those labels do not say how many disks there are, and `SeedSet.Complete` never holds for such a set.

**Fix:** None is needed.

**Test:** `TestDisksWhoseLabelsDoNotCountThemAreNeverACompleteSet`.

**Cost:** None.
