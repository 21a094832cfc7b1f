# `node replace` refuses the address of a founding node that has been removed

**Found by:** A model that wrote none of the code, testing the kit after changes of nodes.

**Promise:** `node replace` writes the folder of a machine that takes a node's place, at the same address or a new one (docs/runbook.md, help: node replace).

**Showed as:** s0-1 was drained, and removed with `--kit`. When s0-2 died, `node replace s0-2` with the spare machine's address exited 1 with "nodes s0-1 and s0-2 both have the address", although the site has no s0-1.
`site add` refuses the addresses of a retired site in the same way.

**Cause:** `NoteRemoval` (`internal/kit/nodes.go`) changes only `Present`, so the removed founder stays in `Nodes`. `Kit.AddNode` puts the new address of a founder there too, and `Mesh.Check` finds it twice. The kit does not hear of retirements at all.

**Fix** A founder that has left gives its address up to the replacement. `site add` still refuses the addresses of a retired site, with a clear error: that site may be taken back, and the kit must then still find it.

**Test** `TestAReplacementMayHaveTheAddressOfAFounderThatWasRemoved`.

**Cost** None.
