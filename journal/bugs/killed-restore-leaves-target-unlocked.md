# After a killed restore without root, the target folder keeps its owner's full access

**Found by** restores of trees with random modes that were killed and run again.

**Showed as** a target of mode 755 where the snapshot's folder has 555. Everything inside it was right, and nobody but the owner gains access.

**Cause.** A restore without root gives itself access to the target while it fills it. The target takes the folder's metadata only if it is empty or is to mirror it,
and the second run can't tell a target that the first one made from one that was there.

**Fix** A restore that gives the target the folder's metadata keeps an empty folder `.meshvault-*.part` in it until it has run to its end (`internal/host/restore/unfinished.go`). The next restore of the same folder takes the target for its own if the mark is there and belongs to the user. That also restores the target's time after any interruption, which was lost before. A read-only target that was there already, with other files in it, still keeps its owner's write bit if the restore is killed: nothing records its old mode.

**Test** `TestAResumedRestoreStillGivesTheTargetTheFoldersMetadata`.

**Cost** An interrupted restore that is never resumed leaves the mark, as it leaves the parts of large files.
