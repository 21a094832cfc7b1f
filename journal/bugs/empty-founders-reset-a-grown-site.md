# Empty founders started a grown site afresh

**Found by:** A model that wrote none of the code, testing the operator's tools.

**Showed as:** A site had grown from three nodes to nine. Its first three came back on empty disks, a few seconds before the others, and formed a new site. The six were told that they had diverged and set their data aside, and a confirmed snapshot was gone.

**Cause:** Forming asked only for the nodes in `node.toml`, and listened 400 ms for others. A leader then told any node with another history to give it up.

**Fix:** Each node notes the site's members in `last-run.json`, and an empty site forms only with every node that any of its nodes has noted. My first version also heeded the notes of nodes that nobody expects, so one that was left over could block a rebuild from the kit. The note can be lost with the machine, so there is a second rule: a node with data
does not join a site that formed without it, and `status` names both ways out. A node that was there, empty, when the site formed still gives up an old disk as before.
Both lives of such a site may have confirmed backups. So a cold start that finds two or more members with disks of another life waits for `node recover`.

**Test:** `TestEmptyFoundersDoNotDisplaceANodeThatWasAddedLater` and `TestNodesWithDataOutlastASiteThatFormedWithoutThem`.

**Cost:** An empty site whose dead node was never removed waits until `kit rebuild-site` has written new folders. Founders that have lost their notes still form a site, which is wrongly healthy until one of the other nodes starts.
