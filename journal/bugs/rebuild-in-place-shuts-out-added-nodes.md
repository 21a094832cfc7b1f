# A rebuild that changes no address shuts out the added nodes that the kit does not know, all but the first, and can leave the site without a leader.

**Found by:** A model that wrote none of the code, testing the kit and rebuilt sites.

**Promise:** A node that `kit rebuild-site` leaves out counts as an old machine only "if any address changes" (docs/disaster.md).

**Showed as:** A site grows from three nodes to seven. `kit rebuild-site` without addresses is run on a copy of the kit from before that, and writes the founders' folders. All seven nodes start at their addresses on their own data. The last three log "the site has been rebuilt without this node", and the site stays unhealthy. With eight nodes, both halves had no leader, and each advised `node recover` without the other. With 90620ca the site was healthy.

**Cause:** `disowns` in `internal/site/consensus/rebuilt.go` takes equal hashes of `Founders` to mean that the rebuild moved no node. But `node add` writes the site's members of that day as a node's `Founders`, so only the first added node has the founders' hash.

**Fix** Nodes tell each other a hash of each node on their lists. An added node stays if its list has all the rebuilt site's nodes at the same addresses.

**Test** `TestWhichNodesARebuildLeavesBehind`.

**Cost** Four bytes for each node in a probe.
