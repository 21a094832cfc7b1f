# A wildcard saves the recovery kit

**Found by:** A model that wrote none of the code.

**Kind:** security

**Promise:** A recovery kit is left out unless you name it.

**Showed as:** With `paths = ["/root/*"]` and the kit in `/root/kit`, the host's profile could read the root key from the snapshot.

**Cause:** Every source counted as named.

**Fix:** A source from a wildcard or a list does not, and is left out if it lies in a kit. A list that was written by hand can't be told from one that `find` made. What a shell has expanded can't be told from what was typed, and still counts as named.

**Test:** `TestAWildcardOrAListDoesNotNameARecoveryKit` and `TestExpandTellsWhatAWildcardHasMatched`.

**Cost:** Whoever saved a kit through `--files-from` must now name it on the command line or in a job.
