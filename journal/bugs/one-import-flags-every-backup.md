# After one old import every backup was flagged, and a real attack then displaced them all

**Found by:** A model that wrote none of the code, testing the operator's tools.

**Showed as:** Ten quiet nights were `rewritten`, and after ransomware `--keep-last 3` kept none of them.

**Cause:** The import passed for a first backup that the second had replaced. And all rewritten snapshots displaced each other.

**Fix:** Replacing the content of an import that is four weeks older is not sudden, and the backup counts as the first. A rewritten backup is also compared with the rewritten ones before it, and displaces none whose content it has lost. That protects any intended change that nobody has accepted yet.

**Test:** `TestABackupIsComparedWithAllThatItCouldDisplace` and `TestWhatEachNightIsTakenFor` in `internal/front`, and `TestWhatIsKept` in `internal/mesh/retention`.

**Cost:** One more comparison while a job is flagged. A first backup that has nothing of a more recent import is still flagged.
