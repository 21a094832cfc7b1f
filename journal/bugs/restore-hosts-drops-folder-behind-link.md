# `restore-hosts` gives only a dangling symlink for a folder that a job saved, once two later jobs share the paths of that job.

**Found by:** A model that wrote none of the code, testing recent changes to restores.

**Promise:** "If one job saved the folder behind a symlink and a later one only the link, the target gets the folder", and an earlier job is restored if the later one "plainly leaves out something" (docs/disaster.md).

**Showed as:** A job saves `etc` and `www/`, which is a link. Later one job saves `etc`, and another `www` and `opt`. `restore-hosts` exits 0 with no warning, and the target has only the link. If one later job names all three, the target gets the folder.

**Cause:** With several heirs, `leftOutOf` in `internal/cli/restore_hosts_jobs.go` calls `leftOut` for each source. That skips its top entry (`len(above) == 1`) before it looks for a symlink in the place of a folder, which `beats` checks by itself.

**Fix:** `leftOut` looks for a link in the place of a folder at its top entry too.

**Test:** `TestAsAnAdministratorWould/restore-hosts-heirs`.

**Cost:** None.
