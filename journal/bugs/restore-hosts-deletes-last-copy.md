# A second `restore-hosts --delete` deletes the recovered files of a job whose only site has gone since, and exits 0.

**Found by:** A model that wrote none of the code, testing `restore-hosts`.

**Kind:** loss

**Promise:** "Where two jobs overlap, the newer files stay, and `--delete` spares the sources of both" (docs/disaster.md). Running it again resumes or catches up.

**Showed as:** A dump was saved as `/srv/shop.sql` at one site, and `/srv` then at another, while the two were apart. The first run restored both. The dump's site was destroyed, and the same command deleted `shop.sql`, by then the only copy, and said "1 restored, 0 doubtful, 0 stale, 0 failed".

**Cause:** `restoreJob` in `internal/cli/restore_hosts.go` spares the older jobs of this run's plan, and the newer ones in `TARGET/.meshvault`. An older job that the note holds, but that can't be had now, is in neither list.

**Fix:** The jobs of a dataset are layers (`restore.Layer`), whether they come from this run's plan or only from the note. No layer removes a source of an older one that it does not have itself. `--before` used to ignore the whole note, and so had the same loss. It now gives up only the newer snapshots that it overwrites.

**Test:** `TestAsAnAdministratorWould/restore-hosts-again`.

**Cost:** The files of a job that was given up stay in the target until they are removed by hand.
