# `restore-hosts` leaves an older version of a file in the target, and fails at every run, if an earlier job saved it with `chattr +i`.

**Found by:** A model that wrote none of the code, testing `restore-hosts`.

**Promise:** "Where two jobs overlap, the newer files stay" (docs/disaster.md).

**Showed as:** `/etc` and `/srv` were saved with an immutable `resolv.conf`. That was unlocked and edited, and `/etc` was saved alone. `restore-hosts` into an empty folder wrote the old file and could not replace it: "rename: operation not permitted", exit 1. A second run did the same.

**Cause:** `Layer.Under` in `internal/host/restore/layer.go` lets the older job add a file that the newer one has too, if the target lacks it, and that sets its flags. `liftLocks` then respects the lock, since the newer entry has none.

**Fix** The older job sets no lock on a file or folder that a newer one has without it.

**Test** `TestAsAnAdministratorWould/restore-hosts-locks`.

**Cost** None.
