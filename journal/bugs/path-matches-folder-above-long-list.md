# `--path` chooses a job that saves only a corner of that path, if the job names over 4 KiB of paths.

**Found by:** A model that wrote none of the code, testing `--path`.

**Promise:** `--path` keeps to "snapshots for which this path was a source" (`restore --help`).

**Showed as:** One job saves `data/ann`, and a later one `data/*/pub` for 150 users. `restore latest --path data/ann` takes the later one and exits 0 with no warning, without `data/ann/private`. `snapshots --path` and `restore-hosts --path` take it too. With few users they do not.

**Cause:** `hasSources` in `internal/api/abridged.go` takes any entry in a `Partial` folder for a source. A folder that only leads to sources is one too.

**Fix** If what the snapshot holds whole hashes to its job's identity, that is the exact list, and a `Partial` folder is no source. If it does not, something was left out, and the folder may be one, so it still counts.

**Test** `TestAsAnAdministratorWould/restore-hosts-sources`.

**Cost** None.
