# `--overwrite if-newer` opens a private folder that is older than the snapshot's

**Found by:** A model that wrote none of the code, testing recent changes to the host's commands.

**Kind:** security

**Promise:** "`--overwrite never` and `if-newer` never open a private folder that has files" (docs/restore.md).

**Showed as:** A copy's folder is closed to 0700 and gets a secret file. Later the original gets a new file. A restore with `if-newer` keeps the secret, sets 0755 and exits 0.

**Cause:** `guards` in `internal/host/restore/kept.go` asks `keeps`, which compares the two folders' times. Those say nothing about the files that stay inside.

**Fix:** The folder's time no longer matters, since it says nothing of its files'.

**Test:** `TestKeptFilesAreNotExposedByTheirFolder`.
