# A half upgraded site confirms backups that need its data folders

**Found by** a model that wrote none of the code, tracing another's lead. Release 0.4 alone loses the same backups.

**Showed as** a backup that did not come back from the disks, after each node's first `disk add` and the loss of all data folders. It takes an old node that takes the commit, or more old nodes than parity covers.

**Cause.** An old node keeps its shards in its data folder and does not say so. Its gate moves nothing.

**Not fixed, and no code was tried.** A new node can't change what an old one confirms. For commits through a new node, it could read from an old node's report that its disk is the data folder.

**Test.** `test/known/storage/half-upgraded-site-needs-its-data-folders.py`.
