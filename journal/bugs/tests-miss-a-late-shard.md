# Three tests failed when the write of a shard had stalled

**Found by** a model that read the end-to-end tests for steps that rest on work in the background.

**Showed as** `test-restore` or `undelete` succeeding where the test demands a failure, or a wait for a rebuild that never ended. With one write in eight delayed by two to four seconds, each test was seen to fail.

**Cause** A backup is confirmed once two of three shards are written. A late third is made again by repair, and the late one stays for a while as an orphan.

- The tests of damage harmed the files without waiting for the third shard. They also harmed a short stretch at the same offset on each node, which misses the pack where the layout differs.
- The test of disks waited for one disk to hold as much as its node had held, which included the orphan.
- The harm would have panicked on a file that was still empty. That was not seen.

**Fix** The tests of damage wait until the site is healthy, and harm seven eighths of each large file. Waiting alone was not enough. A harm stops at a file's end. The test of disks waits for the bytes of the site's packs.

**Test** `TestATestRestoreFailsForAsLongAsTheNewestIsLost`, `TestAnUndeleteOfWhatNoSiteHasFails`, `TestDisksFailAndAreReplacedAddedAndRemovedWhileTheNodeRuns`.

**Cost** None.
