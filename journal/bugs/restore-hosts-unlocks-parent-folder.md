# `restore-hosts` drops a folder's `chattr +i` without a word, if a later job saves a folder inside it.

**Found by:** A model that wrote none of the code, testing `restore-hosts`.

**Promise:** `restored` means that the snapshot is back (docs/disaster.md), and metadata that cannot be set causes a warning (docs/restore.md).

**Showed as:** `vault` is immutable throughout. One job saves it, and a later one `vault/inbox`. `restore-hosts --verify` exits 0, and `vault` is not immutable. 90620ca set the flag.

**Cause:** `Layer.compare` in `internal/host/restore/layer.go` puts a path in `Unlocked` if the newer entry lacks a lock that the older has. A folder that only leads to the newer job's source has no flags in its snapshot, so it counts as unlocked, and neither job sets the flag.

**Fix** Only what lies in the newer job's sources can count as unlocked.

**Test** `TestAsAnAdministratorWould/restore-hosts-locks`.

**Cost** None.
