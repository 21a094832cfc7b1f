# `restore-hosts` deleted the files of a path that a central job no longer named

**Found by:** A model that wrote none of the code.

**Showed as:** A second run removed them from the target without a word, although the host still had them.

**Cause:** A source that the newer snapshot lacked counted as deleted, which holds only if the same wildcards would have matched it.

**Fix:** It counts as deleted only if both snapshots were told the same paths, and the newer one's sources are known exactly. Otherwise the files stay, with a warning.

**Test:** `TestAChangeOfACentralJobsPathsIsNoDeletion`.

**Cost:** Between two snapshots from an agent of 0.6, a name that a wildcard has lost stays in the target too.
