# The first rule about reads left out two kinds of moved file, and raised false alarms

**Found by:** A model that wrote none of the code.

**Showed as:** Exit 0 without a file that came from another disk, if it was edited before it took a name, or got a saved file's inode. Exit 3 for a rotation after `zgrep`, for `tar x` over a served page, and whenever the queue of reads overflowed.

**Cause:** Each is among the [wrong guesses](../reads-before-deletions.md#wrong-guesses) of that unreleased rule.

**Fix:** Only a read that was heard under a file's last name counts, and not if another process overwrites the file. A rewritten file is no refill. Without birth times, a key counts only if its file was heard to move.

**Test:** `TestOnlyAFileThatWasReadBeforeItsDeletionMayHaveMoved`, `TestAFileIsNotTakenForTheOneWhoseInodeItHasGot` and `TestAFileThatIsReadAndThenUnpackedAnewRaisesNoAlarm`. The overflow was checked only by the finder's script.

**Cost:** A file that is copied, then renamed and deleted counts as gone.
