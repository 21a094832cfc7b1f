# Ransomware that a backup caught half way was never flagged

**Found by:** A model that wrote none of the code, testing the record of requests.

**Showed as:** Half of the files were encrypted one night and half the next, without a flag, and `--keep-last 3` expired every good snapshot.

**Cause:** Each backup was compared only with the one before, and neither step lost four fifths.

**Fix:** A backup that suddenly loses a fifth is recorded as unproven. It displaces nothing, and the next is compared with the good one before it too. Rotating logs lose as much, so the record also carries the job's usual churn. That counts growth, or logs would be flagged on the night that they first rotate. A run ends after three backups unless it leaves noise.

**Test:** `TestWhatEachNightIsTakenFor` in `internal/front`, with logs and dumps that must not be flagged, and `TestWhatIsKept` in `internal/mesh/retention`.

**Cost:** After a large deletion a policy keeps one more snapshot until the next backup. Incompressible data that is ruined over more than three backups is still not flagged.
