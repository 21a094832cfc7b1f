# A folder that takes the name of one with an exclusion marker is missed

**Found by:** A model that wrote none of the code.

**Kind:** loss

**Promise:** A file or folder that moves once is saved under its old name, its new name or both.

**Showed as:** The snapshot had only the old marker, with exit 0.

**Cause:** The walk took a marked folder off the sweep's list.

**Fix:** The sweep looks at marked folders too, and judges the marker afresh before it enters any subfolder.

**Test:** `TestTheSecondLookKeepsWhatWasSavedAndAddsWhatWasMissed` and `TestTheSecondLookSavesNothingThatAMarkerExcludes`.

**Cost:** One `stat` for each marked folder.
