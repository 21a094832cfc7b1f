# A snapshot in the trash was lost once each site had been rebuilt in turn

**Found by** a model that wrote none of the code, testing a record of clients' requests.

**Showed as** exit 0 for an undelete that no site could restore.

**Cause.** Only unexpired snapshots were ever fetched.

**Fix.** A site fetches again, as history, each snapshot in its trash that it once listed and has not released, and is unhealthy until it has them. `undelete` exits 1 if no site has the snapshot.
One that expired before the site had it is still not fetched, since `forget` is how an operator stops a mistaken backup from crossing.

**Test.** `TestTheTrashOutlastsTheRebuildOfEachSiteInTurn` and `TestAnUndeleteOfWhatNoSiteHasFails`.

**Cost.** A rebuild fetches the trash too. The leader reads the trash's records after changes, in at most a hundredth of its time.
