# A wrong clock could bring a site back to an earlier lineage

**Found by** a model that wrote none of the code, from reading it.

**How it showed.** In a test, a node's disk had a copy of an earlier lineage that was dated an hour ahead. That copy counted as the newest, so a site that lost its data folders would have gone on from it. This was not shown on real processes, since `MESHVAULT_CLOCK_OFFSET` does not reach the stamps.

**Cause.** Copies of two lineages were ordered by the clocks of their writers alone.

**Fix.** When a node begins a copy, it reads the ends of the copies of other lineages on its disks, and dates its own stamps after theirs.

**Test.** `TestACopyIsNewerThanAnEarlierLineageWhoseClockWasAhead` in `internal/site/statecopy`.

**Cost.** None. The clock still decides if the old disks have turned up since the node began its copy, which it does at each start and at least daily.
