# `restore-hosts --path` restores an older snapshot as the newest, with exit 0, once a job names over 4 KiB of paths.

**Found by:** A model that wrote none of the code, testing `restore-hosts`.

**Promise:** `restored` means "The newest snapshot is back" (docs/disaster.md), and `--path` keeps to the "snapshots for which this path was a source" (its help).

**Showed as:** The wildcard `/home/*` came to match 200 more folders. `dump latest --path /home/ann` gave the file of that night, but `restore-hosts web --path /home/ann` gave the one of the night before, and said "1 restored".

**Cause:** Only `findLatest` in `internal/front/latest.go` looks a path up in the manifest of an abridged snapshot. `listJobs` in `internal/front/jobs.go` filters with `LatestRequest.Matches`, which goes by the record alone, and `Fleet.Locate` then keeps to the old job. `find --path` and `mount --path` use the same filter.

**Fix** `api.Lists` is the one place that decides whether a snapshot has a path. `latest`, the list of jobs, `snapshots`, `find`, `mount` and a choice by ID use it. A viewer, who can't read manifests, is shown a long list that may have the path.

**Test** `TestAsAnAdministratorWould/restore-hosts-sources`.

**Cost** With `--path`, one manifest is read for each job with a long list.
