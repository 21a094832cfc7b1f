# A delete on brimful disks was undone

**Found by** A model that wrote none of the code.

**Showed as** Another program had filled every disk. The site confirmed deletes, lost its data folders, and came back with the objects.

**Cause** The gate excused deletes from settling while the disks were full.

**Fix** [Deletes have a reserve](../confirm-what-is-recorded.md#deletes), and get 503 beyond it.

**Test** `TestEachDeleteThatBrimfulDisksConfirmOutlastsTheDataFolders`. With the excuse put back, 250 deletes were confirmed and the 125th was undone.

**Cost** The size of the state and up to 1 GiB more on each node. Small disks confirm fewer deletes than before.
