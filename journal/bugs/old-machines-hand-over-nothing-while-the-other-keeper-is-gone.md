# Old machines handed over nothing while the second keeper was gone

**Found by** a model that wrote none of the code, in an incomplete fix. Release 0.6 has it too.

**Showed as** new machines that stayed empty beside old ones with the only copy, in a mesh of two keepers and a branch.

**Cause.** [The first fix](old-machines-of-the-only-keeper-hand-over-nothing.md) asked the new machines only about hosts with no other keeper.

**Fix.** They ask about every host that the site keeps, and offer their snapshots once the new machines answer. They are done only when a second keeper has a copy too, if there is one.

**Test.** `TestOldMachinesHandOverToTheNewOnesWhileTheOtherKeeperIsGone`.
