# Without root, a deleted folder kept its name

**Found by:** A model that wrote none of the code.

**Showed as:** A saved folder is moved into a new one and deleted there. The folder that then takes its name is left out, with exit 3.

**Cause:** What moves to a folder that is not watched counts as existing.

**Fix:** A folder's own watch follows it, and now reports its deletion.

**Test:** `TestTheSecondLookKeepsWhatWasSavedAndAddsWhatWasMissed`, in the case of a deletion in a new folder.

**Cost:** None. A single file that is deleted in this way still counts as existing.
