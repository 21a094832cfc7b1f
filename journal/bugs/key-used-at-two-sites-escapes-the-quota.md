# A key that was used at two sites escaped the quota

**Found by** A model that wrote none of the code, reading the usage book.

**Showed as** A host uploaded at one site, saved a tiny backup under the same key at another, and committed at the first. Its next backup reused the uploads for nothing. It had saved 6 MiB under a quota of 5 when the test stopped, and `usage` said 30 bytes. It takes an altered program.

**Cause** The catalog takes such a commit for a failover, and answers with the tiny snapshot. The book saw a snapshot with that key and called the uploads saved, although no cost in the catalog had them.

**Fix** An attempt is saved only if its own site made the snapshot. Otherwise it counts as abandoned, like any first try of a backup that failed over, and the backup that reuses its uploads pays. Charging it at once would make an honest host pay twice for what it had sent to both sites.

**Test** `TestUploadsCountWhenAnotherSiteHasSavedABackupUnderTheirKey`.

**Cost** One more read for each commit that is under way.
