# `restore --delete` of a snapshot from an earlier release empties a folder on a disk that the snapshot does not name.

**Found by:** A model that wrote none of the code, testing recent changes to restores.

**Promise:** `--delete` "stops at mount points that were not themselves backed up", and "that includes a disk at or above the target where the backup saw none" (docs/restore.md). "Snapshots before format 3 do not record mount points, so only a disk that they name as a source counts as backed up."

**Showed as:** The earlier release saves a host while the disk is not mounted at `home`, under which lies `ann/README`. After the upgrade, with the disk back, `restore latest:/home/ann --target /home/ann --delete` deletes the real files, and exits 0 with no warning. A restore of `/home` stops at the disk, and so does one of `/home/ann` from a snapshot of this release.

**Cause:** The loop over the folders above the target in `isOnOtherDisk` (`internal/host/restore/prune.go`) runs only if `Root` is set, which it is not for a snapshot without marks. It then answers that there is no other disk.

**Fix:** The folders above the target are judged for such a snapshot too, by the same rule. Only a disk that it names as a source counts as backed up. Looking for a file that both have was rejected: the first restore writes the stray file onto the disk, and the second would delete.

**Test:** `TestWithoutMarksDeleteEntersOnlyADiskThatIsASource`.

**Cost:** With a snapshot from before format 3 of a folder below a mount point, `--delete` in place deletes nothing and says so, even if the backup did see the disk. The snapshot does not tell.
