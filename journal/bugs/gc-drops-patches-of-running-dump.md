# With no fault at all, a database dump can fail with "nothing was saved", because a collection has deleted what it had just stored.

**Found by:** A model that wrote none of the code, testing storage and collection.

**Promise:** A running backup keeps what was written since it began (docs/retention.md), and `gc` runs while backups carry on. A dump fails only if its site fails or finds damage.

**Showed as:** 24 dumps from standard input, each an edit of last night's, ran at a healthy site of a mesh of two while `gc` ran twice. One ended with exit 1 and "nothing was saved, because site s0 lacks 14 of the backup's chunks: run the backup again". It came in the first or second try in three runs of three. If the dumps store their first patches before `gc` begins, all are saved. The log refused the commit, so no snapshot is damaged, and a backup of files would send the chunks again.

**Cause:** Read from the code. `account` in `internal/snapshots/collect/run.go` spares a pack on which a running backup's patches depend, but only by the dependents that it has when it is weighed. A pack of patches that is entered between that and `Condemn` is missed. `withDependents` then adds it to the chosen packs without regard to the horizon, in that collection or, since its base is now condemned, in the next. The pin used to keep it. Since 688a92d `passPins` lets a pin keep only the packs in `Reliance`, which has those in which uploads were found, and not those that they were written to. So the pack is dropped, as no snapshot needs it yet. In a small site the moment lasts about one entry of the log. With more than `weighAtOnce` packs it lasts for the rest of the weighing.

**Fix** Once its packs are condemned, a collection passes over each that was written since an open pin began, or that such a pack depends on. The fault came from the fix that lets collection past a long backup.

**Test** `TestARunningBackupKeepsThePatchesThatItWroteJustAsTheirBasesWereCondemned`.

**Cost** None.
