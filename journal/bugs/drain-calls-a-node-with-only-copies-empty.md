# A drain called a node empty that had the only copy of a backup

**Found by** a model that wrote none of the code.

**Showed as** "is empty. To finish, run: meshvault node remove" for each node of a rebuilt site, whose folders from before the rebuild had a backup that no other site had copied.

**Cause.** A node's drain counted the packs of the present lineage. Only the check for a disk knew of earlier folders and of copies of the catalog that are ahead.

**Fix.** `roster.Node.Uncatalogued` lists both. A node with any is not drained, and `node remove` refuses it even by force, unless it is down. See [what is safe to wipe](../safe-to-wipe.md).

**Tests.** `TestNoCheckLetsAFolderFromBeforeARebuildBeWiped` and `TestNoCheckLetsACopyOfTheCatalogThatIsAheadBeWiped`.

**Cost.** An operator must delete even a harmless earlier folder before the node can leave, as for a disk.
