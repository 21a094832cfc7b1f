# A wildcard takes a frozen copy for one of the folders that it was written for

**Found by:** A model that wrote none of the code, testing recent changes to the host's commands.

**Kind:** lost data

**Promise:** "Nothing is left out unless you say so" (docs/backup.md).

**Showed as:** With `--map-path /srv/.snap=/srv`, the pattern `/srv/*/backups` also leaves out `/srv/backups`, and the backup exits 0. Likewise `.*/docs`, written for hidden folders, leaves out the `docs` at the top. 81cd221 saved `/srv/backups`, so the upgrade changes a job that worked.

**Cause:** `addBelowAliases` in `internal/host/filter/places.go`, from [an earlier fix](exclude-with-wildcard-misses-real-path.md), runs the pattern along the real path. `*` matches `.snap`, and `srv` counts as naming a part of that path, although the stored path has it too.

**Fix:** A pattern must name the last folder of the real path with more than `*` or `.*`.

**Test:** `TestAWildcardMatchesTheRealPathOfASource`.
