# A backup that was saved was told that it was past its quota

**Found by** the simulation: seed 50149 of the world `leadership`, at 21c5551.

**Showed as** a backup that exited 1 with "so it is not saved", while the site listed its snapshot.

**Cause.** After a change of leader, two tries of one commit ran at once. The first was listed after the second had looked for it, and before the second asked the ledger.
The ledger then counted the bytes twice, as a snapshot and as this attempt.

**Fix.** A commit that the ledger refuses looks once more for its own snapshot, and confirms that if it is there. The ledger does not go by the key, since a host chooses that.

**Test.** `TestACommitIsNotRefusedForWhatItsOwnOtherTryHasAdded`. With the fix, the seed confirms the same snapshot at the same moment.

**Cost.** One more read for a refused commit.
