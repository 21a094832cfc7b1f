# `--verbose` did not name what a marker or `--one-file-system` left out

**Found by:** A model that wrote none of the code, testing the commands on a host.

**Showed as:** `--dry-run --verbose` had no line for such folders.

**Cause:** Neither place reported an event.

**Fix:** Each is named as `FOLDER/*`, with the reason.

**Test:** `TestFolderWithAMarkerIsNamed` and `TestServerOfAMountThatIsLeftOutIsNotAsked` in `internal/host/backup`.

**Cost:** None.
