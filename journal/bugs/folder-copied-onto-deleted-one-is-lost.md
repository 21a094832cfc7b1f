# A folder that was copied in place of a deleted one was left out

**Found by:** A model that wrote none of the code.

**Showed as:** After `rm -r a/d; cp -a z/d a/d; rm -r z/d`, the backup exits 0 without the files of `z/d` whose names `a/d` had too.

**Cause:** A folder that is made in place may be half written, so its files lose. They lost in silence.

**Fix:** Such a file makes the snapshot partial if it has times from before the backup.

**Test:** `TestTheSecondLookKeepsWhatWasSavedAndAddsWhatWasMissed`.

**Cost:** Unpacking an archive in place of a saved folder during a backup can make it exit 3.
