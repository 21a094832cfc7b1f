# A site that lost its data folders could save one backup twice

**Found by** the simulation, in 1 of 120 seeds of `flash`. The checker was then made to excuse it, and a model that wrote none of the code listed that as a weaker promise.

**Showed as** two snapshots from one run of `backup`, both made at the same site.

**Cause.** A commit's record left for the other sites before the site's own disks had it. The site came back from its disks without the commit, so the host's retry committed again. The first then returned from another site.

**Fix.** Gossip sends the record of a backup, pushed or pulled, only once it is settled. It waits for 2.5 s at most, and not at all for disks that refuse, because the backups of a site with failing disks most need to leave it.
So a duplicate now takes disks that are that slow, and the loss of every data folder before they have caught up. The checker does not excuse even that.

| Option | Verdict |
|---|---|
| The retry asks the other sites | They may be cut off |
| Drop one of the two later | Hosts may have been told either ID |
| Hold every record back until it is settled | Hung disks would silence the site |
| **Hold back only a batch with a new backup, for a bounded time** | Built |

**Test.** `TestABackupLeavesItsSiteOnceItIsSettledOrTheDisksHaveHung` failed all four cases without the fix. `TestLostDataFoldersExplainNoSecondSnapshot` tests the checker. The seed that first showed it was not recorded.

**Cost.** With `--disk`, other sites hear of a backup one round of settling later, about when its host does. The records behind it wait too. That was not timed.
