# A rebuilt site gives `head: true` for an undeleted snapshot on which a later one builds

**Found by:** A model that wrote none of the code, testing a record of requests.

**Kind:** wrong answer

**Promise:** What a site shows depends on which records it has, and not on their order of arrival (docs/dev/architecture.md).

**Showed as:** The second of three backups in one line was forgotten and undeleted. After a checkpoint s1 was rebuilt. `snapshots --json` then marked the second and the third as `head` there, and only the third at s0. At the end of a record of 33 minutes, the sites differed on `head` for five snapshots, and agreed on `sibling` and `latest`.

**Cause:** The link that the fix of [rebuilt-site-invents-siblings](rebuilt-site-invents-siblings.md) left missing. `link` in `internal/snapshots/catalog/lineage.go` passes over a parent that has yet to arrive, so that is never `Covered`. `describe` in `internal/front/snapshots.go` gives out `Head` as it is.

**Fix:** That of [rebuilt-site-calls-undeleted-a-head](rebuilt-site-calls-undeleted-a-head.md), which is the same bug, found twice. With it this bug's script gives the same heads at both sites.

**Test:** `TestARebuiltSiteTakesNoUndeletedParentForAHead`
