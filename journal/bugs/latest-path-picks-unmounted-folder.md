# `latest:/PATH` restores an empty folder, with exit 0 and no warning, if its disk is mounted only for its own job and a later job saves the folder above.

**Found by:** A model that wrote none of the code, testing how `latest` chooses.

**Promise:** If a newer job has less of a path, a warning names it, and a job that "still runs and names the path more closely" is chosen. Where the choice is open, the command names both and fails (docs/restore.md).

**Showed as:** Job `archive` mounts a disk at `/srv/archive` in `before`, saves it and unmounts it in `after`. Job `system` then saves `/srv`. `restore latest:/srv/archive` wrote no file, and did not name the other job.

**Cause:** A bare mount point is an empty folder that is not `Partial`. `candidate.measure` in `internal/cli/choose_share.go` calls the newest one `covered`, and `leftOut` sees a gap only in a `Partial` folder, so the job that names the very path is passed over without a remark.

**Fix** An empty folder that an older job names as a source counts as a gap. If its modification time is more than a minute before that job's snapshot, nothing can have been deleted from it, and the older job is taken. Otherwise the newer one is, with a warning. My first rule always took the older job, and `choosing-paths` showed that it refilled a folder that had been emptied. An old time proves nothing either, so the command now asks: see [latest-path-refills-backdated-folder](latest-path-refills-backdated-folder.md).

**Test** `TestAsAnAdministratorWould/choosing-gaps`.

**Cost** None.
