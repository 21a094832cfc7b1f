# Without birth times, a file that was moved and rewritten was still missed

**Found by** running the property test on other file systems.

**Showed as** 7 of the property test's 200 seeds on ext4 with small inodes, and exit 0 without the file on real processes.

**Cause.** The move deletes the saved file, and the rewritten copy gets its inode's number. With no birth time, the sweep took it for the saved file.

**Fix.** On such a disk the sweep reads a name again if it heard a file arrive there from another folder. A first version also asked for a rename from beside it, and left 7 seeds failing. Now all 200 pass, in three runs.

**Test.** `TestARewrittenFileIsSavedAlthoughItHasASavedOnesNumber`.

**Cost.** Such a file may be read once in each sweep.
