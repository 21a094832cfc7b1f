# A site that had restarted refused every hold and undelete while another site was away

**Found by** a model that wrote none of the code, testing a record of clients' requests.

**Showed as** "has not heard from s2 since it last started" at both running sites, after a power cut, for a listed snapshot that nobody had expired.

**Cause.** A site can't tell a power cut from a rollback. It may so have forgotten a release, on the strength of which the absent site has freed the snapshot. It refused until every member had told it.

**Fix.** No rule can show that the absent site still has the snapshot, since all the others may have been rolled back together. But it need not have it. If this site has the whole snapshot, a new life is as good as a commit: the record repeats the snapshot, and a site that has freed it fetches it from here.
So the commands `catalog.hold.2` and `catalog.undelete.2` accept what the site lists. It still refuses what it lacks, and while it knows that it has lost records.

The model's oracle and the simulation's watcher demanded that no site has freed a snapshot whose hold is confirmed. They now except a site that is not synced, may have forgotten its release, and lists the snapshot. The story for the rule "sync first" now has a damaged copy.

**Test.** `TestASiteThatHasNotHeardFromAllKeepsWhatItHasWhole` and `TestASiteThatRestartedAloneTakesAHold`.

**Cost.** After a true rollback, such a snapshot may have only this site's copy until the others have fetched it, like a new backup. The command first waits 5 s for the absent site.
