# A half upgraded site confirms backups that need its data folders

**Found by** a model that wrote none of the code, tracing another's lead. Release 0.4 alone loses the same backups.

**Showed as** a backup that did not come back from the disks, after each node's first `disk add` and the loss of all data folders. It takes more old nodes than parity covers, or an old node that takes the commit before the others' shards have moved.

**Cause.** An old node keeps its shards in its data folder and does not say so. Its gate moves nothing.

**Fix.** An upgraded node refuses its first disk while a member of its site runs 0.4, and names the nodes to upgrade. So an operator can no longer start to rely on disks in the middle of an upgrade.

**Test.** `TestANodeTakesItsFirstDiskOnlyOnceItsSiteIsUpgraded` and `TestAHalfUpgradedSiteTakesBackShardsThatWereSetAside`.

**Cost.** A node whose data folder fills during an upgrade must wait for its end, or be restarted with `--disk`.

## What is still open

A site that had its `disk add` under 0.4, and never removed `shards/` as that release's runbook describes, is no safer than under 0.4 until its last node is upgraded. A script showed it. With that `disk remove` before the upgrade, the same script's backup came back.

No fix can cover that case. With one node of six upgraded, and a backup through one of the others, the backup was lost too. Those five confirm without the sixth, and one node's disks can't bring back a pack.

Two ways to cover only the commits at upgraded nodes were judged on paper, from the code of 0.4:

| Way | Why not |
|---|---|
| Tell old nodes to `disk remove` their data folders, and wait for that | Release 0.4 does not tell where its data folder is. Such a node reports two disks and no flash, and so does one with two `--disk` on its data folder's device. A wrong guess would empty an operator's disk. A commit would wait for hours, since 0.4 can't move single shards. |
| Refuse the commit while such nodes may have the shards | It rests on the same guess, and a rolling upgrade would fail backups. |
