# `kit rebuild-site` wrote folders under the wrong names for a site that had removed a node, and the nodes refused their own data

**Kind** broken promise

**Status** fixed

**Found by** a model that wrote none of the code, testing the operator's tools

**Promise** `kit rebuild-site` takes the nodes' addresses in the order of their names, and a site whose data folders survive keeps all of its snapshots.

**Showed as** A site has the nodes 2, 3 and 4, after `node add` and `node remove`. Given their three new addresses, the command wrote folders for 1, 2 and 3. Each node then stopped with "it belongs to node s0-2, not to s0-1", and the site stayed down.

**Cause** `MeshSite.Members` named nodes by their place in the list. The kit kept no names, and the command could not be told one.

**Fix** The command takes `NAME=ADDRESS`, which is right with any copy of the kit. The kit also remembers the site's nodes, from `node add`, `node replace` and `node remove`. The last needs no kit, so it notes the removal only if it is given `--kit` or its profile lies in one. Bare addresses go to the remembered names. They are numbered from 1 as before if their count differs, or if one is the known address of another node: an empty site whose newest machine takes a removed founder's name relies on that. A kit that was offline during a removal cannot know of it. The node's refusal then says how to give the names.

**Test** `TestARebuiltSiteKeepsItsNodesNames` in `internal/kit`, and `TestASiteThatLostAFounderMovesWithItsData` in `test/e2e`.

**Cost** The kit's `mesh.toml` gains `names` and `present`, which earlier releases do not read.
