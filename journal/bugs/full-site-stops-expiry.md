# A site that was filled by what a policy kept stayed full, and no site expired anything again

**Found by** a model that wrote none of the code, testing the mesh.

**Showed as** a site that kept two large nights under `--keep-last 2` and took no more, although the later ones were half as large. The other site kept all six.

**Cause.** A policy counts only snapshots that every site lists, and a site that is down to its kept room took no new one until an old one had gone.

**Fix.** Such a site runs its policies as if it had the newest or the oldest snapshot that it lacks of each job. If that lets at least as many bytes go as it brings, by what the backups added, the site fetches the manifest and counts the missing bytes.
It takes the snapshot into the kept room if those fit. Half of that room stays for the site's hosts. One snapshot may go further, when all that were replaced earlier have been freed.

Letting the policy count snapshots that the full site lacks was rejected. It needs no room, but a site would give up history for snapshots that it does not have.

**Test.** `TestAReplacementFreesAtLeastWhatItBrings`, `TestAFullSiteTakesOnlyTheReplacementsThatFit` and `TestAFullSiteTakesTheSnapshotThatLetsAPolicyMakeRoom`.

**Cost.** The site's own hosts lack that room until the trash period is over.
A site stays full if no replacement fits or would free as much as it brings. What the policy keeps is then more than the site holds.
