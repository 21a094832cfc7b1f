# `--map-path` gave a parent the mode and owner of an unrelated folder

**Found by** a model that wrote none of the code, testing the host's commands.

**Showed as** var getting those of a private staging folder.

**Cause.** The folder above a source was taken whenever the sources' own names agreed.

**Fix.** It is taken only if it has the same name, or is the one that was mapped. Comparing names alone would have made up the mapped folder too, and opened it up.

**Test.** `test/e2e/testdata/host/restore-mapped-parent.sh`.

**Cost.** None. Older snapshots keep the lent mode.
