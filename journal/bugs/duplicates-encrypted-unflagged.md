# Ransomware was not flagged on a host with copies of its own files

**Found by:** A model that wrote none of the code, testing retention.

**Showed as:** Three files and a copy of each became noise without a flag, and `--keep-last 3` expired every good snapshot.

**Cause:** The loss counted a repeated subtree once, and the total counted every copy.

**Fix:** Both are counted by the same walk. That of the total stops once it has sixteen times the loss, so the work still follows the change.

**Test:** `TestWhatEachNightIsTakenFor` in `internal/front`.

**Cost:** That walk.
