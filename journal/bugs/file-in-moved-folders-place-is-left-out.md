# A file that took a moved folder's place was left out

**Found by:** A model that wrote none of the code.

**Showed as:** A saved folder moves within the sources, and one of its files is deleted. A file that takes its name is left out, with exit 3.

**Cause:** Every file of a folder that still exists counted as existing.

**Fix:** Not one whose name was heard to change hands, if the backup has saved the folder again and not found it there.

**Test:** `TestTheSecondLookKeepsWhatWasSavedAndAddsWhatWasMissed`, in the cases of a folder that has moved and lost files.

**Cost:** None.
