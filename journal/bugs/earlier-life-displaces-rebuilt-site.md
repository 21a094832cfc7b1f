# A site that was rebuilt on some of its machines loses its new backups if the other machines start first after a power cut.

**Found by:** A model that wrote none of the code, testing cold starts and rebuilds in place.

**Promise:** A confirmed backup survives any number of crashes (docs/promises.md). After a power cut, "start the nodes in any order" (docs/runbook.md). Old machines that come back stand down, and the sites copy what only they have (docs/disaster.md).

**Showed as:** A site had grown from three nodes to seven, and the four added ones voted. It was lost, and `kit rebuild-site` brought it back empty on the first three machines. It became healthy, and confirmed a backup while its link was down. After a power cut the four started with their data, and 15 s later the three, 2 s apart. The four had restarted the earlier site, and knew from s1 that they were old machines. Each of the three joined them all the same, and set its data folder aside. No site had the backup, and no machine spoke for s0. `status` said that all seven were old machines, that other sites had all their snapshots, and to stop them for good. If the three start first, the backup reaches s1.

**Cause:** A rebuild that moves no node disowns no added node (`disowns` in `internal/site/consensus/rebuilt.go`), so the rebuilt nodes take the old machines' leader for their own. In `serveJoin`, `leftOut` protects a disk of another life only if its name is no member's, and these names were members of the earlier life. So the verdict is `Diverged`, although the caller's `Origin.Rebuilt` is the later one and the leader has stood down. `rivals` applies only in a cold start.

**Fix** A rebuilt node that has data disowns added nodes of an earlier configuration once they run as a site with another life's data. Those then stand down as old machines, and hand over. My first version left out the first added node, whose founders are the same as the rebuild's, and the script lost the backup again. While such nodes only wait, they are not disowned, so that `status` still names them.

**Test** `TestARebuiltNodeWithDataJoinsNoSiteThatAddedNodesHaveRestartedFromTheOldData`.

**Cost** None.
