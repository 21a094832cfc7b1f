# `kit rebuild-site` writes folders under the wrong names for a site that has removed a node, and the nodes refuse their own data

**Kind** broken promise

**Status** open

**Found by** a model that wrote none of the code, testing the operator's tools

**Promise** `kit rebuild-site` takes the nodes' addresses in the order of their names, and a site whose data folders survive keeps all of its snapshots.

**Showed as** A site has the nodes 2, 3 and 4, after `node add` and `node remove`. Given their three new addresses, the command writes folders for 1, 2 and 3. Each node then stops with "it belongs to node s0-2, not to s0-1", and the site stays down.

**Cause** `MeshSite.Members` (`internal/config/mesh.go`) names nodes by their place in the list, and `RebuildSite` (`internal/kit/kit.go`) has no way to be told a name.

**Right result** The command takes or remembers the nodes' names.

**How to avoid it** Give a made-up address in the place of each node that was removed.

**Test** `test/known/operator/rebuild-site-renumbers-nodes.py`
