# A bucket could not be reverted while writes waited behind a lost object

**Found by** the model that fixed [the revert of a damaged bucket](damaged-bucket-could-not-be-reverted.md).

**Showed as** `bucket revert` failing with "no site has the bytes of some of its objects", until each of those was deleted by hand.

**Cause.** A revert first sealed the journal, and no seal may show a lost object.

**Fix.** If that seal fails, the revert starts from the state that the seal would have had, and one entry of the log replaces the tree and the journal. The waiting writes are then among the removed versions, so the next restore point has them.
A bucket with versions keeps the lost one through a revert, so that version must still be deleted.

A tester then reverted at another site first. The site with the waiting writes refused for ever, since it had to take in that site's writes first, and could not. It now reverts what it has, takes in the others' writes, and reverts again.

**Test.** `TestARevertTakesBackTheWritesThatWaitBehindALostObject` and `TestASiteWhoseWritesWaitBehindALostObjectRevertsAfterAnother`.

**Cost.** It needs format 7. If the other sites' writes do not come in time, the command exits 1 with this site's reverted, and says so. Two reverts that were made apart are a clash.
