# A mapped source hid a busy folder in silence

**Found by:** A model that wrote none of the code.

**Showed as:** `--map-path` onto an unrelated folder exits 0 if all its files were written to after the command began.

**Cause:** The change time stood for a file's age.

**Fix:** The birth time counts too, where there is one.

**Test:** `TestSourceThatHidesPartOfAnotherIsReported`.

**Cost:** None.
