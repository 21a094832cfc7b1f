# A nightly backup that sometimes ended after midnight lost those nights

**Found by** a model that wrote none of the code.

**Showed as** `--keep-daily 14` expiring two of five nights. Each had ended after midnight, and so shared its date with the next.

**Cause.** A snapshot's only date was that of its commit.

**Fix.** The site tells a host when its backup began, and the commit records that. A calendar rule goes by the commits as before, and a period in which backups began gets one of those if the rule has kept none.
Going by the start alone, as restic does, would let a host date a ruined backup into an old month and push out that month's snapshot. Keeping all that either date keeps would double the monthlies of a job that always spans midnight.

**Test.** `TestAJobThatStartsAtTheSameTimeEachNightKeepsEveryNight` tries all 512 patterns of nine slow or quick nights.

**Cost.** Seven bytes in a snapshot's record. A job that always ends after midnight kept 26 snapshots in place of 25, under 14 dailies, 4 weeklies and 12 monthlies. A host that lies can at most double what a rule keeps. Hosts of release 0.5 record no start.
