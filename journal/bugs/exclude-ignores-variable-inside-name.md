# A pattern ignores a variable that is only part of a name

**Found by:** A model that wrote none of the code, testing the host's commands.

**Kind:** broken promise

**Promise:** A variable in a pattern means "what the shell would mean" (docs/backup.md).

**Showed as:** `exclude = ["/data/$STAGE.key"]` is accepted and excludes nothing, with `STAGE=prod`. The same line in an `exclude-file` works.

**Cause:** `variable` in `internal/host/filter/interpret.go` finds `$NAME` only as a whole name, to spare `$RECYCLE.BIN`. `expandDollars`, which replaces any variable that is set, is applied only to the lines of a file.

**Fix:** A variable that is set is replaced wherever it stands, in patterns and paths. `\$` keeps the sign. A model that wrote none of the code then had `restore --delete --exclude 'Role$USER.class'` delete that file, so such a pattern matches its plain spelling too.

**Test:** `TestAVariableThatIsSetMayBePartOfAName`.
