# After import-restic, `restore-hosts` and `latest:/PATH` leave out files that one job saved, with exit 0 and no warning, if a later job excluded them.

**Found by:** A model that wrote none of the code, testing the importers.

**Promise:** "If several jobs share a dataset, each one that ran in its last eight days is restored" (docs/disaster.md), and for `latest:/PATH` a warning names the other job (docs/restore.md). An import "can't know what the old backup left out" (docs/moving-in.md).

**Showed as:** One restic job saves `etc` and `srv`, and a later one `etc` and `home` with `--exclude '*.key'`. import-restic puts both in one dataset. `restore-hosts` says "2 restored", and `etc/site.key` is missing. `restore latest:/etc` leaves it out without a word. The same two jobs made by `meshvault backup` give the key, or a warning.

**Cause:** The folders of an import are never `Partial`. `restore --delete` allows for that by looking at `Imported`, but `Layer.compare` in `internal/host/restore/layer.go` and `leftOut` in `internal/cli/choose_share.go` do not. They take what the later import lacks for deleted.

**Fix:** No folder of an import counts as whole. `restore-hosts` restores what an earlier job has there, and warns that it may have been deleted. `latest:/PATH` names the file and the other snapshot.

**Test:** `TestAsAnAdministratorWould/restore-hosts-sources`.

**Cost:** Between two imported jobs, a file that was really deleted comes back, with that warning.
