# A restore dropped `chattr +i` from the other names of a hard-linked file that it replaced

**Found by** a model that fixed `restore-hosts-locks-through-hard-link`, from the code.

**Showed as** One job saved `conf` and `jail`, with an immutable file that has a name in each. The name in `conf` got a new file, and a later job saved `conf`. After `restore-hosts`, the file in `jail` had no lock, whether or not the new one had. A plain restore over a locked file unlocked its other names too.

**Cause** A lock belongs to the file, not to a name. The older job left all names unlocked so that the newer could replace one, and a restore that lifted a lock to replace a name set it only on the new file.

**Fix** The older job writes a name that the newer will replace as a file of its own (`Options.Parted`). All names go without the lock only if the newer job saw the same file, unchanged and unlocked. A restore that replaces a locked file with other names keeps it open, and locks it again at the end (`internal/host/restore/relock.go`).

**Test** `TestAsAnAdministratorWould/restore-hosts-locks`.

**Cost** A restore that is killed between the two steps still leaves the other names unlocked.
