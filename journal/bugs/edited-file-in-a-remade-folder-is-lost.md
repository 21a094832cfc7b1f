# An edited file that was moved into a remade folder was left out with exit 0

**Found by:** A model that wrote none of the code.

**Showed as:** `sed -i … z/d/f; rm -r a/d; mkdir a/d; mv z/d/f a/d` during a backup. The snapshot has only the deleted `a/d/f`. Moving the file by way of `a/d/tmp` lost it too.

**Cause:** The edit makes the file look new, so only its renames show where it came from. The backup looked them up under the old folder, and forgot them at a second rename.

**Fix:** It looks under the new folder too, and a second rename passes the origin on. If it has not heard that folder's renames, any file whose times show a rename may have come from elsewhere.

**Test:** `TestWhateverBecomesOfASavedFileAndItsNameNothingIsLeftOutInSilence`.

**Cost:** Without root, a backup exits 3 if a saved folder is begun anew and a file is renamed onto a saved name there, or given another mode.
