# A file that is read during a slow `write` keeps its old bytes in every later snapshot.

**Kind** loss

**Status** open

**Found by** a model that wrote none of the code, testing the host's commands

**Promise** A file that changes while it is read is saved as it was read, and is read again by the next backup.

**Showed as** One `write` of 200 kB waits for its source, a mapping of a stalled file server, while a backup reads the file. The write ends, and so does the writer. Every later backup exits 0 without a warning, and has the old bytes.

**Cause** The kernel moves the times when a write begins. `stampAfterReading` in `internal/host/backup/unchanged.go` takes a file for settled 25 ms after that, and the write moves no time when it ends. On ext4 a file over 256 KiB escapes by chance, because `SEEK_DATA` waits for the inode's lock. `readShort` makes no such call.

**Right result** Wait for the inode's lock before reading a small file too, or give no stamp to a file that changed shortly before it was read.

**How to avoid it** Run a backup with `--force` now and then.

**Test** `test/known/host/half-written-file-stays-cached.sh`
