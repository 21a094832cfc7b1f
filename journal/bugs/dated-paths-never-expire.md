# Snapshots whose paths hold a date never expired, and nothing said so

**Found by:** A model that wrote none of the code, testing retention.

**Showed as:** `--keep-last 3` kept 20 of 20 nights, and `report` had no finding.

**Cause:** Each set of paths is a job, whose last snapshot stays.

**Fix:** `report` says `piling_up` when a policy covers seven such snapshots, and the manual gives the remedies. They are still not thinned: `/archive/2027-01-05` may hold the only copy of that day, and no record tells it from a dump.

**Test:** `TestPathsThatNoPolicyCanThinAreReported` in `internal/observe/report`.

**Cost:** The report reads about four more records of each covered dataset.
