# Old machines that kept running stop the copying of a rebuilt site's backups, if their DNS names now lead to the new ones

**Kind:** wrong answer, and a hang

**Found by:** A model that wrote none of the code, testing rebuilds.

**Promise:** Sites copy every snapshot among themselves (docs/promises.md). Old machines "stand down once they hear of the new ones from another site". If their DNS names have moved, "nothing can reach the old ones, and they wait with their data" (docs/disaster.md).

**Showed as:** A site whose nodes have DNS names was cut off, and kept running. `kit rebuild-site` was run without addresses, and the names were pointed at new machines. Then the old machines' link returned.
They did not stand down. The other site copied none of the rebuilt site's next three backups in 30 s, and `site lost` named all three, although the rebuilt site had them. In a longer run none of eight arrived until the old machines were stopped.
The rebuilt site said that "other machines have been running as this site too", and was still unhealthy 20 s after those had stopped.

After a cut of 80 s, it was the old machines' backups that were not copied. A host whose resolver still had the old answer went on backing up there with exit 0. With names of their own for the new machines, the old ones stand down and everything is copied. 308c68d has the bug too.

**Cause:** [The fix for moved names](old-machines-behind-moved-names-drop-data.md) covers machines that start and ask to join. Running ones keep their open connections to each other, so they keep their leader, and they can call the other sites.
`Succession` in `internal/snapshots/catalog/machines.go` sees a later rebuild, but at the machines' own addresses. So `replaced` is false, and both sets sign for the site. It seems that the other site then fetches over a connection to the old machines which has outlived the cut; that part was not traced.

**Fix:** [No address decides](../lineage.md).

**Test:** `TestWhichMachinesAreTheSite` and `TestALinkTellsOldMachinesFromPresentOnesAtOneAddress`.
