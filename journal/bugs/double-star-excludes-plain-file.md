# `build/**` also left out plain files called `build`

**Found by:** A model that wrote none of the code, testing the commands on a host.

**Showed as:** `--exclude '**/build/**'` left out the script scripts/build.

**Cause:** A final `**` could match nothing, whatever came before it.

**Fix:** A final `**` is read as a final slash.

**Test:** `TestExcludePatternsAgreeWithBash` in `internal/host/filter`.

**Cost:** None.
