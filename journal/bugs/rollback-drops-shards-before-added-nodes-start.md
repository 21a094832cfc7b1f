# A rollback loses older backups if the nodes that were added after the copy start late

**Found by:** A model that wrote none of the code, testing rollbacks.

**Kind:** lost data

**Promise:** If most voters go back to old copies, the site loses only the later backups (docs/promises.md). Nodes may be started in any order (docs/runbook.md).

**Showed as:** A site of three with `--disk` took a backup, and its data folders were copied. It grew to six, which recoded its packs to 4+2. The three went back to the copies and started, and the added nodes started 15 s later. The backup stayed hidden, and `check --read-data` called it lost, although all six disks were there. If all six start together, it restores.

**Cause:** `sorting.awaited` in `internal/site/store/strays.go` counts only members, and the older state does not know the added nodes. So `restoreStrays` sees no hope for three shards of a pack that needs four, and releases them at once. Released strays are no longer listed, so the added nodes' three are too few as well, and go the same way.

**How to avoid it:** After a rollback, start the nodes that were added since the copy together with the others.

**Fix:** None yet. The labels say how wide the code is. While the site lacks data, strays whose code is wider than the site could be kept unless they are in the way. So could all strays of a pack whose remains are kept.

**Test:** `test/known/storage/rollback-drops-shards-before-added-nodes-start.py`.
