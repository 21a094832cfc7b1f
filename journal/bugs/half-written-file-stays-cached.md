# A file that was read during a slow `write` kept its old bytes in later snapshots

**Found by:** A model that wrote none of the code, testing the host's commands.

**Showed as:** One `write` stalled while a backup read the file. Every later backup exited 0 with the old bytes.

**Cause:** The kernel moves the times when a write begins, and not when it ends. The file looked settled, so the cache vouched for it.

**Fix:** Before it reads a file that changed in the last day, the backup looks at the lock that a write holds. Waiting for it, the first idea, lets another program's stalled write hang the backup beyond SIGKILL.
On ext4 a direct read can try the lock without waiting, and a file that is being written is marked as changed and read again next time. Other file systems offer only the wait.
Distrusting every recently changed file would have read each night's changes twice.

**Test:** `TestFileReadDuringASlowWriteIsReadAgain` in `internal/host/backup`.

**Cost:** Up to five system calls for a file that changed in the last day. A stalled write still holds the backup up at a large file, and now at a small one too outside ext4. Asynchronous direct writes hold no lock, and are not noticed.
