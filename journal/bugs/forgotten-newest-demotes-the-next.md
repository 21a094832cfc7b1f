# If a job's newest snapshot is forgotten while a site catches up, the newest that is kept is fetched as mere history.

**Found by:** A model that wrote none of the code, testing the fix of `newest-in-reach-comes-last`.

**Kind:** broken promise

**Promise:** A site that has fallen behind fetches the newest snapshot of each job before any history (docs/runbook.md).

**Showed as:** s1 came back lacking 16 nights and a 17th that was a mistake, which was forgotten three seconds later. The 16th arrived after 24 s, behind 7 of its 15 predecessors. If the 17th is forgotten before s1 is back, the 16th arrives first, after 4 s.

**Cause:** `part` in `internal/mesh/schedule/dataset.go` drops from a job's `ahead` all that is older than the transfer that leaves. That is right for one that has arrived, but it also runs for one that is no longer wanted. Nothing marks the others again until the site has a new leader.

**How to avoid it:** Run `hurry` on the newest snapshot that is kept.

**Fix:** None yet.
