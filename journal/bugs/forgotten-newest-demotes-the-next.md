# If a job's newest snapshot is forgotten while a site catches up, the newest that is kept is fetched as mere history.

**Found by:** A model that wrote none of the code, testing the fix of `newest-in-reach-comes-last`.

**Promise:** A site that has fallen behind fetches the newest snapshot of each job before any history (docs/runbook.md).

**Showed as:** s1 came back lacking 16 nights and a 17th that was a mistake, which was forgotten three seconds later. The 16th arrived after 24 s, behind 7 of its 15 predecessors. If the 17th is forgotten before s1 is back, the 16th arrives first, after 4 s.

**Cause:** `part` in `internal/mesh/schedule/dataset.go` drops from a job's `ahead` all that is older than the transfer that leaves. That is right for one that has arrived, but it also runs for one that is no longer wanted. Nothing marks the others again until the site has a new leader.

**Fix:** Only a snapshot that is listed makes history of those before it. If the mistake is forgotten after it has arrived, the leader notices at its next look at the catalog, about a second later, and puts the newest that is kept ahead again.

**Test:** `TestTheNewestThatIsKeptLeadsOnceALaterOneIsForgotten` in `internal/mesh/schedule`.

**Cost:** Those looks take up to a hundredth of one of the leader's processors while snapshots are pending.
