# A half-written folder took the place of the saved one

**Found by:** A model that wrote none of the code.

**Showed as:** A dump is deleted while the backup is in it, and the next is begun. The backup exits 0 with the half-written files in place of those that it had saved.

**Cause:** The successor of a folder that changed during its walk won every name, however it had come.

**Fix:** One that was made in place has no such right. If the old folder is from over two seconds before the backup and no longer exists, the snapshot is partial and names it.

**Test:** `TestAFolderThatIsBegunAnewDuringItsWalkDisplacesNothing`, and `TestAScratchFolderThatIsBegunAnewRaisesNoAlarm`.

**Cost:** Such a backup exits 3 even if the new folder is whole by then. Without those two seconds, 4 of 80 backups exited 3 beside scratch folders that were made anew many times a second.
