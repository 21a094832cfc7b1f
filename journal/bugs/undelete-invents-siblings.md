# A snapshot that is undeleted after the next backup is called its sibling, "made while sites were apart", in a mesh of one site

**Kind** wrong answer

**Status** open

**Found by** a model that wrote none of the code, testing the core

**Promise** Siblings are snapshots of a dataset that were made at two sites which could not reach each other.

**Showed as** A host backs up twice, the second snapshot is forgotten, the host backs up again, and the second is undeleted. `snapshots` marks the last two as siblings, and `latest` warns that they were "made while sites were apart". `latest` itself is right.

**Cause** A backup takes only visible heads for its parents (`begin` in `internal/snapshots/gate/rules.go`), so the third does not descend from the second. By the code, the same follows if the second is hidden for damage, or is still on its way from another site.

**Right result** A backup descends from every snapshot of its dataset that its site knows of, or the mark and the warning are kept for snapshots that were made apart.

**How to avoid it** The next backup ends it.

**Test** `test/known/record/undelete-invents-siblings.py`
