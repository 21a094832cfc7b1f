# A bucket could not be reverted while writes waited behind a lost object

**Found by** the model that fixed [the revert of a damaged bucket](damaged-bucket-could-not-be-reverted.md).

**Showed as** `bucket revert` failing with "no site has the bytes of some of its objects", until each of those was deleted by hand.

**Cause.** A revert first sealed the journal, and no seal may show a lost object.

**Fix.** If that seal fails, the revert starts from the state that the seal would have had, and one entry of the log replaces the tree and the journal. The waiting writes are then among the removed versions, so the next restore point has them.
A bucket with versions keeps the lost one through a revert, so that version must still be deleted.

**Test.** `TestARevertTakesBackTheWritesThatWaitBehindALostObject`.

**Cost.** It needs format 7.
