# `--verify` says that an intact hard link differs from the snapshot

**Found by:** A model that wrote none of the code, testing recent changes to the host's commands.

**Kind:** wrong answer

**Promise:** `--verify` fails a restore only for what differs from the snapshot.

**Showed as:** `a`, `b` and `c` are one file, and `a` is deleted. `restore --overwrite never --verify` writes `a` as a file of its own, says that `c` differs from the snapshot, and exits 1. All three have the right bytes. So it is with `if-newer`.

**Cause:** `joinLinks` in `internal/host/restore/link.go` takes the missing name for the first, and does not link it to the kept ones. The check then takes each of those alone. In `examine`, `b` claimed the inode, so `c` counted as different and was not read.

**Fix:** A kept name is verified by its content, whoever has claimed its inode and however many names it has. A kept file that had gained a name since the backup failed in the same way. `a` is still written as a file of its own.

**Test:** `TestKeptHardLinksAreVerifiedByTheirContent`.
