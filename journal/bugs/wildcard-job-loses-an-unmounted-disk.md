# A central job with a wildcard lost a disk that was not mounted

**Found by:** A model that wrote none of the code.

**How it showed:** With `--path '/mnt/*/data'` and one small disk away, every run was `saved`, and a policy expired the last snapshot that had the disk.

**Cause:** A wildcard takes a missing path for no match. A config file's job then gets another identity, and keeps its last snapshot. A central job keeps its identity, and nothing compared its sources with the last ones. It has been so since central jobs began.

**Fix:** When the sources differ from the base's, the backup matches the job's wildcards against the base. A path that is gone, and lay behind a mount point that is none now, stays a source: it is named and carried forward until a disk is mounted there or the job excludes it. The cache now has one state for a central job, since one for each set of paths chose a base from before the disk was added.

**Test:** `TestADiskThatAWildcardNoLongerFindsIsNamedAndCarried`.

**Cost:** A job whose sources have changed, or are too many to list, reads the base's folders at each wildcard. A bare mount point that a wildcard still finds is saved as empty, as in any backup.
