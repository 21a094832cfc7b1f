# New readers kept a surplus copy from being dropped

**Found by:** A model that wrote none of the code.

**Showed as:** A drill whose reader kept opening a disk at a branch never saw that copy go.

**Cause:** A reader took the nearest site that listed the snapshot, and its pin keeps a copy.

**Fix:** A site says that a copy is about to be dropped, and a new reader then prefers a keeper that answers and lists it.

**Test:** `TestACopyThatIsDueToBeDroppedGetsNewReadersOnlyIfNoKeeperAnswers`.

**Cost:** Such a read crosses the WAN, unless `--site` names the branch.
