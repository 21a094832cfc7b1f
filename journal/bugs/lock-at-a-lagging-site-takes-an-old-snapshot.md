# Selections passed over what was on its way to the site

**Found by:** A model that wrote none of the code.

**Showed as:** Without placement rules, `lock --latest 1` locked the snapshot before, and `find` said "no match". Both exited 0. No recent fix caused it.

**Cause:** A site listed or named the snapshots that only others have only if the mesh had had a rule.

**Fix:** `hold`, `lock`, `export` and `find` take them in any mesh. `forget` still ends only what the site lists, and says where the rest is.

**Test:** `TestEveryCommandMeansTheSameSnapshotsInEveryTwin`, with a backlog.

**Cost:** At a cut-off site that has heard of a snapshot and lacks it, `export --host` and `find` now name it and exit 1.
