# A moved and edited file lost its name to a deleted one

**Found by:** A model that wrote none of the code.

**Showed as:** An unsaved file is edited and moved to the name of a deleted one, or is moved over a saved one and written by vim. The backup exits 0 without it.

**Cause:** An edit makes a new file, and an unreleased fix let no new file displace a deleted one.

**Fix:** That rule is [undone](../contested-names.md#a-deletion-may-be-a-move).

**Test:** `TestTheSecondLookKeepsWhatWasSavedAndAddsWhatWasMissed`, in the cases with edits.

**Cost:** A saved file that moved to another disk again gave way to a new one that was renamed into its place, until [the backup heard of reads](file-moved-to-another-disk-gives-way.md).
