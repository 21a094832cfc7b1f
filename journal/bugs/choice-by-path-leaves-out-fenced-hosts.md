# With `--path`, commands on many hosts left out the fenced ones

**Found by:** A model that wrote none of the code.

**Showed as:** `restore-hosts`, `export latest` and `hold --last-good` exited 0 without a host whose keepers were not asked.

**Cause:** A site left out the jobs whose sources it could not read, and nothing checked that a keeper had answered.

**Fix:** The site names those as undecided. The command reports each that no keeper has answered for, and exits 1.

**Test:** `TestWhatNoSiteInReachCanTellIsNamedAndNeverEnded`.

**Cost:** None.
