# Sources in a swapped folder came from both versions

**Found by:** The model that wrote the rules for contested names.

**Kind:** wrong answer

**Promise:** If another folder takes a folder's name, the snapshot has one of the two whole.

**Showed as:** A backup of `dump/*` had the first sources from the old `dump` and the rest from the new one.

**Cause:** Only a folder that the walk had opened was checked for having been replaced. Sources are opened by their paths.

**Fix:** A folder that leads to several sources is checked too, and its successor's files win. If the old files still exist, the backup exits 3.

**Test:** `TestSourcesInAFolderThatIsSwappedBetweenThemAreOfOneVersion`.

**Cost:** One `stat` for each such folder.
