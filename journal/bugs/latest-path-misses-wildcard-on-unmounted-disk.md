# `latest:/PATH` restores an empty folder, with exit 0 and no warning, if its disk is mounted only for a job that names `/PATH/*`.

**Found by:** A model that wrote none of the code, testing how `latest` chooses.

**Promise:** If a newer job has less of a path, because it "stops at a symlink or mount point, a warning names that one" (docs/restore.md).

**Showed as:** A disk is mounted at `srv/archive`, saved as `srv/archive/*` and unmounted. Another job then saves `srv`. `restore latest:srv/archive` writes no file, and does not name the first job. It is the same if that job names one folder on the disk. If it names `srv/archive`, all is restored.

**Cause:** The bare mount point counts as `covered`, so `pathSearch.narrow` in `internal/cli/choose_path.go` sets `Whole`, and a job whose sources lie below the path is never looked at. The rule for an empty folder in `leftOut` also needs the older job to name that very folder.

**Fix** Beside an empty folder, jobs whose sources lie below it are looked at too.

**Test** `TestAsAnAdministratorWould/choosing-gaps`.

**Cost** None.
