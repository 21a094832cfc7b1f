# `--iexclude` of a name that is not UTF-8 left out other names too

**Found by:** A model that wrote none of the code, testing the host's commands.

**Showed as:** Excluding one of three folders with names in Windows-1251 left out all three, with exit 0.

**Cause:** `strings.ToLower` turns every byte that is not UTF-8 into U+FFFD.

**Fix:** Such bytes stay as they are, also for `--iinclude` and `find -i`.

**Test:** `TestEitherCaseKeepsBytesThatAreNotUTF8` in `internal/host/filter`.

**Cost:** None.
