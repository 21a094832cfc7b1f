# A repaired archive failed `check` for ever

**Found by** a model that wrote none of the code.

**How it showed.** Both copies of a list were damaged. After `export --repair` the snapshot was listed and restored, but `check` still said that it could not be listed.

**Cause.** The label had only the number of snapshots in each list, so nothing showed that a later list had the lost ones.

**Fix.** The label also has a keyed hash of each snapshot's ID. Counting the snapshots that a repair adds would have let any other snapshot hide a real loss.

**Test.** `TestDamageToAnArchiveCostsOnlyTheFilesThatItHits/both_lists,_repaired` in `test/offline`.

**Cost.** 19 bytes of the label for each snapshot. A list of release 0.4 gets its marks with the next export, if it is still whole then.
