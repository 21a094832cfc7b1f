# A rollback loses older backups if the nodes that were added after the copy start late

**Found by:** A model that wrote none of the code, testing rollbacks.

**Kind:** lost data

**Promise:** If most voters go back to old copies, the site loses only the later backups (docs/promises.md). Nodes may be started in any order (docs/runbook.md).

**Showed as:** A site of three with `--disk` took a backup, and its data folders were copied. It grew to six, which recoded its packs to 4+2. The three went back to the copies and started, and the added nodes started 15 s later. The backup stayed hidden, and `check --read-data` called it lost, although all six disks were there. If all six start together, it restores.

**Cause:** `sorting.awaited` in `internal/site/store/strays.go` counts only members, and the older state does not know the added nodes. So `restoreStrays` sees no hope for three shards of a pack that needs four, and releases them at once. Released strays are no longer listed, so the added nodes' three are too few as well, and go the same way.

**Fix:** While the site lacks data, strays that are too few for a pack, and patches without bases, are *shelved* and not released. They stay listed, so they count when more turn up. Nothing waits for them: otherwise a site with a real loss would never tell the others that it has given up.

**Test:** `TestStraysThatAreTooFewWaitForMoreAndHoldNothingUp`.

**Cost:** Those strays take room until no snapshot lacks data, and are looked at every ten minutes. The nodes have one more call, `ShelveStrays`.

**Left:** A node that was short of room [still dropped them](full-node-drops-shards-after-a-rollback.md), until a later fix.

**Rejected:** Keeping only strays whose code is wider than the site. A site of ten that grows keeps its code, and moves shards all the same.
