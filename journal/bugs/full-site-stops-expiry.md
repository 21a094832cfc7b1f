# A site that was filled by what a policy kept stayed full, and no site expired anything again

**Found by** a model that wrote none of the code, testing the mesh.

**Showed as** a site that kept two large nights under `--keep-last 2` and took no more, although the later ones were half as large. The other site kept all six.

**Cause.** A policy counts only snapshots that every site lists, and a site that is down to its kept room took no new one until an old one had gone.

**The first fix** left that cycle in place. The full site planned as if it had the newest, the oldest or the oldest two of the snapshots that it lacked, and fetched them into its kept room if enough would go. The bug came back with the next reason to keep a snapshot. Its test did not notice, because it had been changed to turn the floor off.

**Fix.** A site says in the catalog that it is full, and policies then count snapshots that it lacks. It releases an expired snapshot that it never had, or if it has another of that job which is no worse. Its last copy waits in the trash for the successor that the policy chose, which it fetches into the kept room. Nothing is guessed.

Keeping the newest copy in every case was tried. A site of 72 MiB with nights of 19 and 34 MB then never took one of 18. Dropping even the last copy was rejected, since the loss of the other site would cost the whole job.

**Test.** `TestAFullSiteEndsUpWithWhatThePolicyKeeps`, on the default floor, `TestAPolicyWaitsForNoFullSite` and `TestAFullSiteReleasesAllButItsLastCopy`.

**Cost.** A full site gives up history for snapshots that only other sites have. It stays behind on a job if the successor of its last copy does not fit beside that, or brings more than it frees. The other sites still expire and free the rest.
