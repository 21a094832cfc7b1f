# `restore-hosts` fails to replace an older version of a file that had `chattr +i` and a second name.

**Found by:** A model that wrote none of the code, testing `restore-hosts`.

**Promise:** "Where two jobs overlap, the newer files stay" (docs/disaster.md).

**Showed as:** `etc` and `srv` are saved with an immutable file that has a hard link in each. It is unlocked and edited, and `etc` is saved alone. `restore-hosts` into an empty folder exits 1 with "rename: operation not permitted", and `etc` has the old version. A second run replaced it.

**Cause:** `Unlocked` in `internal/host/restore/layer.go` has only the name that the newer job has too. The older job locks the same file through its other name.

**Fix** All names of the file go without the lock, which [restore-unlocks-other-names](restore-unlocks-other-names.md) has since narrowed. The test also showed that `--verify` called the second name different, since the first had claimed the file although it was the newer job's.

**Test** `TestAsAnAdministratorWould/restore-hosts-locks`.

**Cost** None.
