# `data/*` saved one entry alone if that was called `*`

**Found by:** A model that wrote none of the code, testing the commands on a host.

**Showed as:** Exit 0, with nothing else of `data` in the snapshot.

**Cause:** A path that existed as it was written was not expanded. A stray folder called `~` hid the home folder in the same way.

**Fix:** It is expanded, and the path that is spelt like it is saved as well.

**Test:** `TestPathsAgreeWithBash` and `TestPathsKeepTheirMeaning` in `internal/host/filter`.

**Cost:** `plan [v2].txt` in `--files-from` brings `plan v.txt` along.
