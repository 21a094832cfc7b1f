# A site that returned from an outage undeleted a snapshot whose successor had been knowingly forgotten

**Found by** a model that wrote none of the code, testing a fix.

**Showed as** an old snapshot of a host that was gone, listed again at every site, after a policy had expired 1,100 snapshots during the outage.

**Cause.** The fix of [policy-and-forget-empty-dataset](policy-and-forget-empty-dataset.md) takes an older trash period as proof that the `forget` came first. But a tick started 1,000 periods at a time, in the order of their lives' logs.

**Fix.** A new command, `catalog.tick.2`, starts no period before those of the snapshots that it has displaced. Giving a whole backlog one starting time would have shortened the period of whatever arrived during it.

**Test.** `TestAReturningSiteTakesNoLaterForgetForAnEarlierOne`, and `TestAForgetThatCameFirstOrphansTheExpiry` for the other side.

**Cost.** One more index lookup for each expiry. Periods that 81cd221 started out of order stay so, and can bring such a snapshot back once, at the upgrade.
