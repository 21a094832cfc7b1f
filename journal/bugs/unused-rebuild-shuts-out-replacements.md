# Replacements never join a recovered site if `kit rebuild-site` was run and its folders were not used

**Found by:** A model that wrote none of the code, testing rebuilds.

**Kind:** hang

**Promise:** A replacement joins when it starts (`meshvault node replace --help`), and nodes can be replaced after `node recover` (docs/runbook.md).

**Showed as:** A site of three seemed destroyed, and `kit rebuild-site` wrote new folders. Then s0-1 turned out to have survived, and the site was recovered on it with its old configuration. s0-2 and s0-3 were replaced at new addresses. Neither joined, `status` called both down, and backups hung. Without the `kit rebuild-site` they join at once.

**Cause:** It came with [the fix for empty nodes of a rebuild](empty-rebuilt-node-joins-old-machines.md). `writeNode` in `internal/cli/node.go` gives a replacement the kit's `Rebuilt`, which is above the running site's. So `shuns` in `internal/site/consensus/rebuilt.go` keeps it from the leader until most of the nodes that it expects answer. Its list leaves out itself and has the other replacement's old address, so that never happens.

**Fix:** A node that a running site admitted needs no majority to join a member on its list. It still keeps away if one of the others shows another life.

**Test:** `TestAReplacementJoinsTheSiteThatAdmittedItDespiteAnUnusedRebuild`.
