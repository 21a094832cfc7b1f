# Collection freed the trash while the disks with its file list were unmounted

**Found by** a model that wrote none of the code, testing storage.

**Showed as** a `gc` that freed 239 MB while repair was halted. With every disk back, `undelete` brought back a snapshot that was lost.

**Cause.** A read gave nil both for a chunk that is lost and for one whose disks are away. The mark took it for a loss, the audit hid the snapshot, and the next mark went on without the manifest of a hidden snapshot in the trash.
Only repair asked whether anything was away.

**Fix.** Repair's test moved into the store (`absence.go`), and a reader says what proof it needs. Restores, checks and audits get nil only if the nodes, having looked at their disks afresh, have nothing away, and a second read agrees.
The mark gets nil only if no pack in the table has the chunk. No collection begins while repair is halted. Repair too has the nodes look afresh before it gives up a pack.

Making every read fail on an unknown was considered and dropped: a backup must be able to store again what is away, and a transfer to do without a base.

**Test.** `TestNothingIsFreedOrHiddenWhileTheManifestOfTheTrashIsAway`, `TestAChunkThatIsAwayIsAbsentOnlyToThoseWhoCanDoWithoutIt`.

**Cost.** `gc` and `check` fail, and name the disks, until those return or their loss is accepted. A read that finds a loss asks every node twice, and reads the pack twice.
