# A log that is rotated and compressed during a backup is in no file

**Found by:** A model that wrote none of the code.

**Kind:** loss

**Promise:** The snapshot has a new file too if the saved one has moved to a name that is backed up.

**Showed as:** After one run of logrotate with `compress` and `olddir`, the snapshot lacked the newest day, with exit 0.

**Cause:** The new file could win only once the saved one had a second name. That one never won its new name, since the snapshot already had it.

**Fix:** A chain of renames is settled as a whole. If its last file has gone, that gives way only to a file with an earlier file's time, and the backup names it.

**Test:** `TestTheSecondLookKeepsWhatWasSavedAndAddsWhatWasMissed`.

**Cost:** The rotated logs are read again. With `rotate 1` there is no chain, so the saved log stays and the new one waits for the next backup.
