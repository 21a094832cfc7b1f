# A backup that started over exited 0 without a file that it had read

**Found by:** A model that wrote none of the code, listing the limits that were really bugs.

**Showed as:** A backup read a file, lost its site, and began again at another. The file had left the sources meanwhile, and the snapshot lacked it without a word.

**Cause:** Nothing outlived a pass but its uploads, and those were at the lost site.

**Fix:** Each pass logs the identity, content and name of the files that it reads, in a temporary file. A later pass names each that it has saved neither by identity nor by content, and the snapshot is partial. The bytes can't be saved: keeping them would need a copy of the whole backup on the host. The cache's draft could not serve as the log, since a pass that fails has not finished its folders.

**Test:** `TestABackupThatStartsOverNamesWhatItHadReadAndLacks` in `internal/host/backup`.

**Cost:** About 20 bytes and the name of each file that is read, on the host's disk. A backup of a live server that changes sites is now often partial, since a temporary file looks like any other.
