# Of two restores into one target, one can put the other's unfinished file under the real name

**Found by:** A model that wrote none of the code, testing the gaps that earlier fixes left.

**Kind:** broken promise

**Promise:** "Files appear only when they are whole" (docs/restore.md).

**Showed as:** strace holds a restore up just before it renames a file of 3 MiB, and a second one begins that file. Both exit 1 and name it. The old version is gone, and the real name has a file of full size with zeros in place of some data. The second says that what it restored is in a `.part` file, which is not there. Without the delay, the gap is a few system calls wide.

**Cause:** Both use one temporary name. `installFile` in `internal/host/restore/file.go` notices a swap after the rename, but leaves the file in place.

**Fix:** None yet. Rename the file to a name of the restore's own first, and check it there before it takes the real one.

**Test:** `test/known/host/losing-restore-leaves-unfinished-file.sh`.
