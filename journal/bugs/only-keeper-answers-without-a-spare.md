# A branch dropped its copy while the only keeper had no spare

**Found by** a model that wrote none of the code, in release 0.6. No recent fix caused it.

**Showed as** a backup that no site could restore. The keeper had lost as many disks as parity covers, and still answered for the snapshot. The branch freed its healthy copy, and the keeper lost one more disk.

**Cause.** The answer asked only whether the site could read its data, and looked for rot. That look leaves the count of spares to the commit's next step, which the answer lacked.

**Fix.** Every keeper answers only for hosts whose packs have a spare on the nodes that have just answered.

**Test.** `TestAKeeperAnswersOnlyForDataThatHasASpare`.

**Cost.** Surplus stays while a keeper repairs. Each answer makes one call to each of the keeper's nodes.
