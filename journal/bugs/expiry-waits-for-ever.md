# A policy's expiry could wait for ever

**Found by** a model that wrote none of the code, reading the journal.

**Showed as** nothing on real sites. In the catalog's model, a snapshot stayed in the trash with "its successor is not listed here".

**Cause.** Its successor had been freed, and no link led to its descendants any more. Since any later snapshot might be one, the site waited for as long as the dataset kept any.

**Fix.** Once every member lists all the later snapshots, each has the descendant, whichever that is. The site then names the newest as the successor, if possible one of the same job.

**Test.** `TestAnExpiryEndsThoughNoLinkLeadsToWhatIsKept`.

**Cost.** None. A later snapshot that is lost was [another bug](expiry-waits-for-a-lost-snapshot.md).
