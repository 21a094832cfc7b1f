# A site that took no copies and was 1,000 snapshots behind never collected by itself

**Found by** a model that wrote none of the code, testing the mesh.

**Showed as** no collection in the seven minutes after what had filled the site was freed. It lacked all 1,120 later snapshots.

**Cause.** The schedule put off every collection behind a backlog, by the same late threshold as in [full-site-never-frees](full-site-never-frees.md).

**Fix.** Such a site collects 20 s after it has freed a snapshot, whatever its backlog. It does not collect after every change, as a site with a full node does: each run would store the manifests of the newest backlog in the room of the site's own hosts.

**Test.** The cases "no room to catch up" and "no room, and none to make" in `choose_test.go`.

**Cost.** None. If the leader changes within those 20 s, the collection waits for the next freed snapshot, for `gc`, or for six hours.
