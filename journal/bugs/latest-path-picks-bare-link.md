# `latest:/srv/data` restores only a symlink, with exit 0 and "verified", although another job saves the folder behind it.

**Found by:** A model that wrote none of the code, testing how `latest` chooses.

**Kind:** wrong answer

**Promise:** "With a path, `latest` is the newest snapshot of a job that saves all of that path" (docs/restore.md).

**Showed as:** `/srv/data` is a link to another disk. Dataset `data` saves `/srv/data/`, and dataset `system` then saves `/srv`. `restore latest:/srv/data --target /srv/data` brought no file back, and put a link `data` into the folder.

**Cause:** `pathSearch.next` in `internal/cli/choose_path.go` counts whatever is no folder as `entire`, and so never looks for a job that went through the link.

**Fix:** A symlink counts as hollow, like a mount point that was not crossed. An older job beats it if that went through the link or names that path. A job that only had a folder there, since replaced by the link, does not.

**Test:** `TestAsAnAdministratorWould/choosing-jobs`.

**Cost:** One more question to the sites when the path is a symlink.
