# After many subvolumes, a saved file in a plain btrfs folder gave way

**Found by** a model that wrote none of the code, testing [an earlier fix](reads-unheard-beside-a-subvolume.md).

**Showed as** exit 0 without a saved log that had moved to another disk. The job's first sources were 20 subvolumes of another btrfs.

**Cause.** A btrfs's top level asked for a fanotify group of its own, like a subvolume, and none was left.

**Fix.** It then shares the group of the other file systems. A subvolume does not try that: if the group were still empty it would get in, and shut out all others.

**Test.** `TestReadsAreHeardInAPlainFolderAfterManySubvolumes`.

**Cost.** One more system call for each btrfs folder that has no group of its own.
