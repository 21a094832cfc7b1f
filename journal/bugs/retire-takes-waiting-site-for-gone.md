# `site retire` took a site for gone that was only waiting for its nodes

**Found by:** A model that wrote none of the code, testing real processes.

**Showed as:** With one of three nodes up, the site was retired without `--force`, and without regard to its trash period.

**Cause:** The survey counted a site as running only if it answered a greeting, and a node refuses that until its site has started and it has caught up.

**Fix:** For the sites that are to be retired, a ping that any node answers counts, at every witness. A waiting site is still no witness, so it blocks no other retirement.

**Test:** `TestASiteThatWaitsForItsNodesIsNotGone`

**Cost:** The last running nodes of a lost site must be stopped before it is retired, even with `--force`.
