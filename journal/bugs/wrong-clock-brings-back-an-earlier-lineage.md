# A wrong clock brought a site back to an earlier lineage

**Found by** a model that wrote none of the code, from reading it.

**How it showed.** The clocks of a site were two hours ahead. It formed afresh with the right time, got its old disks back, and confirmed a backup. Then it lost its data folders, and did not come back with that backup. This took a patched build, since `MESHVAULT_CLOCK_OFFSET` does not reach the stamps.

**Cause.** Copies of two lineages were ordered by the clocks of their writers alone.

**Fix.** When a node begins a copy, it reads the ends of the copies of other lineages on its disks, and dates its own stamps after theirs.

**Test.** `TestACopyIsNewerThanAnEarlierLineageWhoseClockWasAhead` in `internal/site/statecopy`.

**Cost.** None. The clock still decides if the old disks have turned up since the node began its copy, which it does at each start and at least daily.
