# A missed file that was replaced by its copy was left out with exit 0

**Found by:** A model that wrote none of the code, as seed 181 of the property test without its excuse.

**Showed as:** A saved file is renamed out of the sources. A missed one takes its name, and is then replaced by a copy with its times. The backup names the path, but exits 0.

**Cause:** A rewritten file counted as missed only if it had come from another folder, and its copy was renamed into place.

**Fix:** It counts too if the copy was written in place, or if it came from a name that the walk listed and did not find. The snapshot is then partial.

**Test:** `TestTheSecondLookKeepsWhatWasSavedAndAddsWhatWasMissed`, `TestAFileThatIsMissedBesideASavedOneIsSavedAlthoughItIsRewritten`, and the property test, which has lost both its excuses for copies.

**Cost:** None.
