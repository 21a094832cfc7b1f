# A rebuilt site's disks gave a freed snapshot as the latest

**Found by** a model that wrote none of the code.

**How it showed.** An old disk's catalog still had a snapshot that was since forgotten and freed.

**Cause.** No entry in the present catalog was read as never having heard of the snapshot.

**Fix.** An earlier catalog adds only snapshots whose records the present one's vector lacks.

**Test.** `TestAnOldDiskBringsNoFreedSnapshotBack`.

**Cost.** None.
