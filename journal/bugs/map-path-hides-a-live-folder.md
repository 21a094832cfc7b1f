# `--map-path` hid a live folder in silence

**Found by:** A model that wrote none of the code.

**Showed as:** An unrelated folder is mapped onto a folder inside another source. The backup exits 0 without the live files.

**Cause:** Any folder passed for a frozen copy of any other.

**Fix:** It is no copy if the two have no name in common, and the live one has entries from before the command began. The backup names the folder and exits 3.

**Test:** `TestSourceThatHidesPartOfAnotherIsReported`. Its frozen copy had no name in common with the live folder, and now has one.

**Cost:** An unrelated folder with one name in common still passes. A copy of a spool that was frozen before the command began may not.
