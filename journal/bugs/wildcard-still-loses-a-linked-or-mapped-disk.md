# A job's wildcard lost an unmounted disk behind a symlink or under `--map-path`

**Found by:** A model that wrote none of the code, testing [the fix for plain wildcards](wildcard-job-loses-an-unmounted-disk.md). Release 0.6 has it too.

**Showed as:** With `--path '/srv/*/'` and a symlink to a disk that was away, or with `--path '/mnt/*/data' --map-path /mnt=/data`, every run was `saved`, and a policy expired the last snapshot that had the disk.

**Cause:** The search for missing disks took a dangling link for the folder. It also matched the patterns of the paths that are read against the paths that are stored.

**Fix:** A wildcard is translated once into a pattern of the snapshot's paths, and keeps its mapping. A path is missing if nothing lies behind it where it is read.

**Test:** `TestAWildcardMissesNoDiskBehindALinkOrAMapping`, which fails without the fix.

**Cost:** A link that leads nowhere does not tell whether its disk is back. If the folder behind it was deleted, the job stays partial until it excludes the path.
