# `restore-hosts` brought back a name that a shell's wildcard no longer matched

**Found by:** A model that wrote none of the code.

**Showed as:** After `backup db/*`, a deleted log came back beside the newer database, with exit 0.

**Cause:** The shell hides the wildcard, so the two nights were two jobs, and both were restored.

**Fix:** The site tells a backup the sources of the dataset's other recent jobs, and the record lists the jobs that it has outlived. [deleted-sources.md](../deleted-sources.md) has the rule, its costs and its limits.

**Test:** `restore-hosts-shell-wildcard.sh` and `restore-hosts-long-wildcard.sh` in `test/e2e`.
