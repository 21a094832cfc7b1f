# With one keeper down, `forget --path` took all of a fenced host's jobs

**Found by:** A model that wrote none of the code.

**Showed as:** It exited 0, and the only snapshot of another job was in the trash.

**Cause:** Only the first keeper was asked for the manifest, and one that could not be read matched every path.

**Fix:** Every site that may have it is asked. If none can tell, the snapshot is undecided, and `forget` does nothing.

**Test:** `TestEveryCommandMeansTheSameSnapshotsInEveryTwin` and `TestWhatNoSiteInReachCanTellIsNamedAndNeverEnded`.

**Cost:** With all keepers away, `forget --path` and `hold --remove --path` exit 1.
