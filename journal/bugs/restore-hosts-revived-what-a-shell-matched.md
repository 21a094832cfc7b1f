# `restore-hosts` brought back a name that a shell's wildcard no longer matched

**Found by:** A model that wrote none of the code.

**Showed as:** After `backup db/*`, a deleted log came back beside the newer database, with exit 0.

**Cause:** The shell hides the wildcard, so the two nights were two jobs, and both were restored.

**Fix:** The site tells a backup the sources of the dataset's other recent jobs, and the record lists those that no longer exist. A job is left out if a later one names some of its sources, and found all the others gone. The backup looks only beside its own sources, since elsewhere a disk may be missing. A job that shares no source is never left out: two scripts may each make, save and delete a dump in one folder.

**Test:** `restore-hosts-shell-wildcard.sh` in `test/e2e`.

**Cost:** Each backup reads its dataset's records of the last eight days, 1,000 at most. A list of over 4 KiB is not in the record, so its deleted names still come back.
