# `latest:/srv` restores a job that excludes a part of `/srv`, with exit 0 and no warning, although another job saves all of it.

**Found by:** A model that wrote none of the code, testing how `latest` chooses.

**Kind:** wrong answer

**Promise:** "With a path, `latest` is the newest snapshot of a job that saves all of that path" (docs/restore.md).

**Showed as:** Dataset `srv` saves `/srv`, and dataset `system` then saves `/` with `--exclude /srv/data`. `restore latest:/srv` wrote `www` and no `data`.

**Cause:** `pathSearch.next` in `internal/cli/choose_path.go` counts a folder as `entire` if it has any entry and lies in a source, even if it or a folder below it is `Partial`.

**Fix:** A folder in a source no longer ends the search. It is compared with the same folder of each older job that encloses it (`candidate.beats` in `internal/cli/choose_share.go`). If that has something which the newer one has left out, it is taken with a warning, provided that it names the path more closely, ran within eight days, and has left out nothing itself. A job that stopped longer ago, or that excludes in the same folder too, is only named in a warning. Otherwise the command asks. A first try also asked when one dataset had merely changed its paths and gained an exclusion, which `patterns.sh` showed to be too eager: that gets the warning.

**Test:** `TestAsAnAdministratorWould/choosing-gaps`.

**Cost:** `latest` with the path of a folder asks the sites once more, and compares manifests if another job has that folder. A snapshot does not say which names it left out, so a file that was deleted beside an excluded one can make the command ask.
