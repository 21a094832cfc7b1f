# After a site is rebuilt at its own addresses, a node that is added or replaced from another copy of the kit never joins.

**Found by:** A model that wrote none of the code, testing the kit and rebuilt sites.

**Promise:** A replacement "joins when it starts" (`node replace --help`). After a rebuild, offline copies of the kit need renewing only "if the addresses have changed" (docs/disaster.md).

**Showed as:** A wiped site is rebuilt with `kit rebuild-site` and no addresses. Later a node dies, and `node replace` with a new address is given the second copy of the kit. It exits 0. The new node waits for ever and logs "the site has been rebuilt without this node", while `status` says only that the node is down and the packs have one spare. With 90620ca it joined.

**Cause:** `writeNode` in `internal/cli/node.go` takes `Rebuilt` from the kit, and the site's answer to `AdmitNode` does not correct it. `disowns` in `internal/site/consensus/rebuilt.go` takes a node with a lower number and another list of nodes for an old machine, although it is empty and has just been admitted.

**Fix** The site tells `node add` and `node replace` the number of its last rebuild.

**Test** `TestANodeFromAnOlderCopyOfTheKitJoinsARebuiltSite`.

**Cost** None.
