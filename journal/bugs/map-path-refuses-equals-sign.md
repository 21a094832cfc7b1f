# `--map-path` refused a path with `=`

**Found by:** A model that wrote none of the code, testing the host's commands.

**Showed as:** The import of a restic snapshot of `/lake/year=2024` failed on every run.

**Cause:** The option was cut at its first `=`.

**Fix:** It is cut at the first `=` that an absolute path follows.

**Test:** `test/e2e/testdata/host/patterns.sh`.

**Cost:** None.
