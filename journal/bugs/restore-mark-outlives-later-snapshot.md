# The mark of an interrupted restore stayed in the target after a later snapshot was restored

**Found by** a model that fixed `killed-restore-leaves-target-unlocked`, from the code.

**Showed as** A restore of `/shop` was interrupted, and then run with the next night's snapshot, as `latest` does. The empty folder `.meshvault-*.part` stayed, and the target was not taken for the restore's own, so it did not get the folder's mode. The mark also stayed after a restore of the folder above.

**Cause** The mark's name depended on the folder's content, and only a restore of that very folder looked for it.

**Fix** The name depends on the path alone, and a restore removes the mark from each existing folder to which it gives metadata. A mark that a backup has saved is restored like any entry. A locked target gets none, since it could not be removed.

**Test** `TestALaterSnapshotFinishesAnInterruptedRestore`. `TestAMarkThatABackupSavedIsRestored` guards the new name.

**Cost** One more `stat` for each folder that the target already has. The mark stays if a different path is restored into the same target, and so does the part of a large file whose content has changed since. `--delete` removes both.
