# `backup --wait-for` went on waiting for a snapshot that had been forgotten

**Found by** a model that wrote none of the code.

**Showed as** a backup that waited for an hour, for copies that no site would fetch.

**Cause.** The wait asked only whether the snapshot was whole, which the trash is too.

**Fix.** The backup exits 1, and says that its snapshot is in the trash.

**Test.** `TestTheWaitForCopiesOfAForgottenSnapshotEnds`.

**Cost.** None.
