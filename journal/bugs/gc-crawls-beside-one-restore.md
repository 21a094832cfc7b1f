# An operator's `gc` crawled beside any backup or restore

**Found by** the drill, seed 430852.

**Showed as** marks of the same snapshots that took 0.6 s at an idle site, and 7.4 and 7.5 s at two that served restores.

**Cause.** At a busy site, upkeep starts with a sixteenth of a core, and gets half of one only after 12 s. Each mark began anew, and so did a sweep after a pause. A `gc` that waits for another paid that twice.

**Fix.** The leader's orders say whether an operator waits. The nodes then start with half a core.

**Test.** `TestAnOperatorsCollectionHasItsFullShareOfABusySiteAtOnce`.

**Cost.** Backups share each node with half a core of collection up to 12 s sooner.
