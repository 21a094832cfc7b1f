# A busy site was rebuilt at 120 snapshots a second

**Found by** [the long drill](../core-recording.md#on-fifteen-cores), and [a return on 49 machines](../four-sites-apart.md#the-walls-worst-first).

**Showed as** rebuilds that missed the drill's two minutes, history that came at ten snapshots a second, and `gc` that gave up waiting for manifests.

**Cause.** Each snapshot took three checks, two requests and two flushes of its own, however small it was. That was twelve times what its bytes cost.

**Fix.** Small snapshots of a backlog, and the manifests that a collection waits for, are [fetched in batches](../batches-of-snapshots.md) once format 7 is on.

**Test.** `TestALongHistoryCostsFewRequestsPacksAndEntries`, `TestManySmallDatasetsShareTheirRequests` and `TestTheManifestsOfABacklogComeInBatches`. `meshvault-lab drill catch-up` measures it.

**Cost.** A listing in the log, a plan's request and a segment's request each have a new field. [Some small files may cross whole](../batches-of-snapshots.md#what-it-costs).
