# A new leader's sweep made an operator's `gc` wait

**Found by** the drill, seeds 430852 and 430854.

**Showed as** a `gc` that waited 10 s after each change of leader, before its collection began. That was part of four of the thirteen slow calls that were traced in two runs.

**Cause.** A new leader sweeps at once. An automatic sweep never gave way, not even while it only waited for manifests from a site that was cut off. The operator's collection then waited for them again.

**Fix.** Like an automatic mark, a sweep gives way until it has begun to empty packs.

**Test.** `TestASweepThatWaitsForManifestsGivesWayToAnOperator`.

**Cost.** What that sweep had walked may be walked again.
