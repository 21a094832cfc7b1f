# A backing file that is replaced while the guest runs is missed from its next start on, night after night

**Found by:** A model that wrote none of the code, testing disk images.

**Kind:** loss

**Showed as:** No fault. A template is replaced by rename, as rsync does, with one that differs in 64 KiB. A backup runs, and later the guest is restarted. Changing a backing file is unwise, but the manual covers it. The three backups after the restart exit 0, and each has the 16 blocks of the old template. Without the backup in between, all are right.

**Cause:** `internal/host/qemu/info.go` takes the size and time of the file that has the name now, while QEMU reads the one that it opened. So the old bytes are recorded with the new file's state.

**Fix:** A bitmap counts only if one process has all the files open that now have the chain's names. A file's state includes its inode and its time of change. If that time is after QEMU's start, the state lasts only for that run of QEMU.

**Test:** `TestBackups`: `templates under a running guest`.

**Cost:** A full read after a change of a backing file's owner or mode, and after the first restart that follows an external snapshot.
