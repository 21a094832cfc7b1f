# A source inside a folder with a marker brings its neighbours into the snapshot

**Found by:** A model that wrote none of the code, testing the host's commands.

**Kind:** broken promise

**Promise:** `--exclude-if-present` leaves out "the contents of folders that hold the file" (`backup --help`).

**Showed as:** `home/private` holds the marker, and `home` and `home/private/mail/rules` are the sources. All of `home/private/mail` is saved.

**Cause:** `isInsideSource` in `internal/host/backup/place.go` takes `mail` for part of `home`, because it asks only the patterns and not the marker of the folder around it.

**Fix:** In a folder with a marker, a place that is no source only leads to its sources.

**Test:** `TestASourceBelowAMarkerBringsNoNeighbours`.
