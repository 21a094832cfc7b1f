# A policy that is lengthened or removed at a site that has yet to be upgraded is dropped without a word, and the snapshots that it would keep expire

**Found by:** A model that wrote none of the code, testing the operator's tools.

**Promise:** If a policy is changed at two sites while they are apart, `policy list` shows both versions, and whatever either would keep stays (docs/retention.md). The upgrade keeps sites apart, and loses nothing (docs/deployment.md).

**Showed as:** While s0 is upgraded and s1 is not, `fleet` is set to `--keep-last 3` at s0, and later to `--keep-last 30` at s1. Once both are upgraded, `policy list` shows only the first at both sites, and three of six snapshots expire. A later `policy remove` at s1 is dropped in the same way. It is the same from 81cd221 and from ab4c962.

**Cause:** Only this release writes a version of its own for each change (`internal/mesh/retention/versions.go`). The change at the old site has only the key in `policyTopic`, where the change from the upgraded site beats it. An upgraded site makes no version of the value that it finds there. A removal that does win that key leaves the version of the other site in force.

**Fix** The fix of `setting-changed-apart-is-dropped` keeps the old site's change as a version of its own.

**Test** `TestChangesAtAnOldAndAnUpgradedSiteAreBothKept`.

**Cost** None.
