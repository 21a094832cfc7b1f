# A site was unhealthy for a snapshot in the trash that it had never had

**Found by** the drill, seed 430852.

**Showed as** "snapshots in the trash must be fetched again from other sites", at sites that had lost nothing. One site was not healthy twice in a row for 100 s, of the 120 that the drill allows.

**Cause.** A hold, a lock or an undelete makes each site say again whether it lists the snapshot. A site to which it was still on its way said that it did not. Once the snapshot was forgotten, that word read as a loss. During a cut the site could not make it good.

**Fix.** From format 6 on, a site that already knew the snapshot, and has never said anything of it, says nothing. A site that hears of it for the first time still speaks, since it may have freed it and the others may remember its old claim.

**Test.** `TestASnapshotThatIsRevivedAndForgottenOnItsWayHasNotBeenLost`.
