# A mount gives a snapshot's folder to another snapshot of the same second

**Found by:** A model that wrote none of the code, testing the host's commands.

**Kind:** wrong answer

**Promise:** `mount` shows "snapshots as read-only folders" (docs/restore.md), and a snapshot never changes.

**Showed as:** A program reads `snapshots/TIME` file by file. A snapshot of another host arrives, which is of the same second and a little earlier. The next file under the same folder is that other host's, with no error.

**Cause:** `index.add` in `internal/host/mount/menu.go` gives the plain name to whichever snapshot is listed first, and `snapshots` builds the index anew every five seconds. The folders under `hosts/`, `datasets/` and `tags/` are named in the same way.

**Fix:** A mount remembers which snapshot first had each name, and any other gets the name with its ID.

**Cost:** A map entry for each name, while the mount lasts.

**Test:** `TestAFolderNeverBecomesAnotherSnapshot`.
