# Without `/proc`, `image restore` writes the whole disk and then exits 1

**Found by:** A model that wrote none of the code, testing disk images.

**Kind:** regression

**Showed as:** In a rescue system with no `/proc` folder, a restore to a new file is called "only partly restored". With an empty `/proc` it exits 0.

**Cause:** The new check for writers at the end of a restore failed if it could not list the processes.

**Fix:** A missing `/proc` counts as an empty one, as it did for `restore`. Locks and loop devices still show.

**Test:** `TestWithoutProcLocksStillShow`.

**Cost:** None.
