# `node remove --force` took a site of three down to one node

**Found by:** A model that wrote none of the code, testing the operator's tools.

**Showed as:** Two removals exited 0. All data was then without a spare, and backups hung.

**Cause:** Only `node drain` checked that three nodes stay.

**Fix:** The log's entry for a removal carries the least number of nodes, so the check also holds for two removals at once. Older entries have no such number, and apply as they did.

**Test:** `TestNotEvenForceLeavesASiteTwoNodes`.

**Cost:** A dead node in a site of three can be removed only after another has been added. `node replace` needs no removal.
