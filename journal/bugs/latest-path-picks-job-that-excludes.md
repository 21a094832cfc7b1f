# `latest:/srv` restores a job that excludes a part of `/srv`, with exit 0 and no warning, although another job saves all of it.

**Found by:** A model that wrote none of the code, testing how `latest` chooses.

**Kind:** wrong answer

**Promise:** "With a path, `latest` is the newest snapshot of a job that saves all of that path" (docs/restore.md).

**Showed as:** Dataset `srv` saves `/srv`, and dataset `system` then saves `/` with `--exclude /srv/data`. `restore latest:/srv` wrote `www` and no `data`.

**Cause:** `pathSearch.next` in `internal/cli/choose_path.go` counts a folder as `entire` if it has any entry and lies in a source, even if it or a folder below it is `Partial`.

**How to avoid it:** Pass `--dataset`.

**Fix:** None yet.
