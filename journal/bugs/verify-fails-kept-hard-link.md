# `--verify` says that an intact hard link differs from the snapshot

**Found by:** A model that wrote none of the code, testing recent changes to the host's commands.

**Kind:** wrong answer

**Promise:** `--verify` fails a restore only for what differs from the snapshot.

**Showed as:** `a`, `b` and `c` are one file, and `a` is deleted. `restore --overwrite never --verify` writes `a` as a file of its own, says that `c` differs from the snapshot, and exits 1. All three have the right bytes. So it is with `if-newer`.

**Cause:** `joinLinks` in `internal/host/restore/link.go` takes the missing name for the first, and does not link it to the kept ones. The check then takes each of those alone. In `examine`, `b` claims the inode, so `c` counts as different and is not read.

**Fix:** None yet. When verifying, compare a kept name by its content, whoever has claimed its inode.

**Test:** `test/known/host/verify-fails-kept-hard-link.sh`.
