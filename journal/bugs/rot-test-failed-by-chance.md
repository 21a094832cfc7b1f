# A test of rot failed by chance, and the commit was not to blame

**Found by** CI. `TestABackupOnRotInDataThatAnotherSiteHasSurvivesTheLossOfANode` failed in 2 to 9% of runs on overloaded cores, with "the old data has been read".

**A wrong guess.** Earlier traces showed the commit's look for rot reading data, and that was taken for the cause. With times on the traces, that look is the one of the test's *first* backup, before any rot is planted. In the one traced failure that logged the second commit's decision, it rightly read nothing, and the rot had been found 0.8 s earlier.

**Causes.** A build that logged the callers of every read and review failed 8 of about 260 runs, with twenty at once on three cores. None was due to the second commit's look. Both causes are in how the test plants its rot.

| Runs | Cause |
|---|---|
| 4 | The test truncated and rewrote the volume, and then put its time back. That took up to 2.5 s. A node that compared the file's size and time meanwhile rightly distrusted it, and read it |
| 4 | The test took the first backup's manifest to lie at the volume's end. On a busy machine packs land in any order, so the rot hit the lists of the nine folders above the source. Replication rightly reads those as bases for the next backup's lists |

**Fix.** The test writes in place, while the volume's node is paused. A second backup before the rot puts the current lists beyond the part that is harmed. Every assertion stays, and the product is unchanged.
