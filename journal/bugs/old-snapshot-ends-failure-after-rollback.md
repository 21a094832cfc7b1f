# A snapshot from before a rollback ended a later failure

**Found by** a model that wrote none of the code.

**Showed as** a failure that vanished once its rolled-back site had fetched its own older snapshot again.

**Cause.** A site was trusted to know all of its own snapshots, so their dates were not compared with the failure's.

**Fix.** A failure records whether every site had acknowledged its site's log. If not, the dates are compared too. This needs format 5 between sites, which a site that has started empty lacks until it reaches another.

**Test.** `TestASnapshotThatARolledBackSiteGetsBackEndsNoLaterFailure`.

**Cost.** None.
