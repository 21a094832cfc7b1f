# The console's search missed all but one job of a dataset

**Found by:** A model that wrote none of the code, using the console in a browser.

**Showed as:** After backups of `etc` and then `home`, a file in `etc` gave "No file matches". So did a file that a partial snapshot lacked, with no warning, and a pattern that matched no host gave no message at all. The link of the job `db` also listed `db-files`.

**Cause:** The search took each dataset's newest snapshot, where `find` takes each job's. The link searched for a part of a name.

**Fix:** It takes the newest snapshot of each job of the dataset's last eight days, and says what it could not cover. The link names the whole dataset.

**Test:** `TestTheConsoleSearchesEveryJob` in `test/e2e`.

**Cost:** It reads eight days of each dataset's records, and not one.
