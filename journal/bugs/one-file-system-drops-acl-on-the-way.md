# A restore of a `--one-file-system` backup removed a mount point's ACL

**Found by:** A model that wrote none of the code, testing the host's commands.

**Showed as:** After `backup -x /srv /srv/disk/projects` and a restore in place, the ACL of /srv/disk was gone, and its group could read the disk.

**Cause:** A mount point was saved with its mode and without its attributes. A restore spares such a folder only if it is empty, and this one led to a source.

**Fix:** The attributes of a mount point that leads to a source are saved.

**Test:** `test/e2e/testdata/host/mount-on-the-way.sh`.

**Cost:** None. Older snapshots still lack that ACL.
