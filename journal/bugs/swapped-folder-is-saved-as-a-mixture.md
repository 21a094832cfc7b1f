# A folder that is swapped during its walk is saved as a mixture

**Found by:** A model that wrote none of the code.

**Kind:** wrong answer

**Promise:** A folder that is replaced is saved whole.

**Showed as:** The snapshot had files of two dumps, and neither dump whole, with exit 0.

**Cause:** The successor's files were added under new names, but lost every contested one.

**Fix:** If a folder changed and moved while the walk was in it, its successor's files win.

**Test:** `TestAFolderThatIsReplacedIsSavedWhole` and `TestOneVersionOfAFolderThatIsSwappedDuringItsWalkIsWhole`.

**Cost:** What was read of the old folder gives way, and the backup names it.
