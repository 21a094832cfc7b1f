# Two tests of damage could leave a whole copy unharmed

**Found by** a model that read the end-to-end tests for steps that rest on work in the background.

**Showed as** `test-restore` or `undelete` succeeding where the test demands a failure. With one write in eight delayed by two to four seconds, each test was seen to fail.

**Cause** A backup is confirmed once two of three shards are written. The tests damaged the files at once, and the third shard landed afterwards. `TestATestRestoreFailsForAsLongAsTheNewestIsLost` also damaged the same offsets on each node, though each has the packs in the order in which they came. And the harm panicked on a file that was still empty. These last two are from the code, and were not seen.

**Fix** The tests wait until the site is healthy. The harm covers seven eighths of each large file, and stops at a file's end.

**Test** `TestATestRestoreFailsForAsLongAsTheNewestIsLost`, `TestAnUndeleteOfWhatNoSiteHasFails`.

**Cost** None.
