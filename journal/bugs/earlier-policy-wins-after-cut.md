# A policy that was corrected at one side of a cut is silently replaced by the earlier, shorter one, which then expires snapshots

**Kind** loss

**Status** open

**Found by** a model that wrote none of the code, testing the operator's tools

**Promise** `policy set` replaces the policy of that name, and policies hold for the whole mesh. A snapshot stays if a policy keeps it.

**Showed as** While two sites are cut apart, `--keep-last 1` is set at one. Later the same policy is set to `--keep-last 100` at the other, with exit 0 and no warning. When the link heals, both sites have `--keep-last 1`, and five of six snapshots go to the trash, to be freed when its period ends. Nothing reports the conflict, and the manual does not mention it.

**Cause** A policy is a setting of the catalog. Of two assignments made apart, `applySetting` (`internal/snapshots/catalog/settings.go`) keeps the one with the higher Lamport clock. That is the one from the site which has taken backups during the cut, and not the later one.

**Right result** Of two versions of a policy that were set apart, a snapshot stays if either keeps it, until an administrator has settled the conflict. At the least the later one wins, and the conflict is reported.

**How to avoid it** Change policies at one site only, and read `policy list` after a cut.

**Test** `test/known/retention/earlier-policy-wins-after-cut.py`
