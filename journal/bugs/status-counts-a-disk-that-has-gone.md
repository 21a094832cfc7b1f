# For a moment after a disk had gone, `status` counted its shards as spares

**Found by** A model that wrote none of the code, testing with the project's own suite, on a busy machine.

**Showed as** `TestANodeThatLosesItsDataFolderKeepsWhatItsDisksHold` failed in 3 of some 200 runs. `status` showed four disks as `missing` and still one spare, where one pack had too few shards to be read. The test believed it, and `snapshots` failed.

**Cause** A node reports a disk's state at once, and strikes its shards from the pack table in the inventory that follows. That took 260 ms here, and would take most of a minute with a full table. Meanwhile `status` could call it safe to stop a node.

**Fix** A node says that it is recounting until an inventory that began after the loss has ended, and the node that asks has applied what it found. Until then `status` counts none of its shards. Reads and backups were not affected, since a commit has each node review its disks first.

**Test** `TestANodeIsNoSpareUntilTheTableKnowsWhatItsLostDiskHeld`. The test that showed it is unchanged.

**Cost** For that time `status` counts the node's other disks as gone too.
