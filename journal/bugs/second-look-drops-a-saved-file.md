# The second look throws away a saved file that was rotated out of the backup

**Found by:** A model that wrote none of the code.

**Kind:** loss

**Promise:** A file or folder that moves once is saved under its old name, its new name or both.

**Showed as:** The snapshot had an empty log and the first line of a dump, although the whole ones had been read and sent.

**Cause:** A name that held another file was read again, and nothing checked that the earlier file was found elsewhere.

**Fix:** A saved file [gives way](../second-look.md#who-gets-a-contested-name) only if it is saved elsewhere too, or if the walk may have missed the newcomer.

**Test:** `TestTheSecondLookKeepsWhatWasSavedAndAddsWhatWasMissed` and `TestASourceThatIsRotatedStaysAsItWasSaved`.

**Cost:** A name passes to another file one sweep later. A file that is replaced by a new one after it was read stays as it was read.
