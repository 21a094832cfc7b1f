# A confirmed change to a policy is dropped for an earlier one from a busier site, and the snapshots that it was to keep expire

**Kind** loss

**Status** open

**Found by** a model that wrote none of the code, testing the core

**Promise** Policies hold for the whole mesh, a snapshot stays if any policy keeps it, and a cut-off site carries on. The manual names no case in which a confirmed `policy set` is undone.

**Showed as** While two sites are apart, the policy `fleet` is set to `--keep-last 7` at s0, which takes backups. Five seconds later it is set to `--keep-last 100` at s1, which exits 0 without a warning. All clocks are right.
Once the link is back both sites have `--keep-last 7`, and 5 of 12 snapshots expire by themselves. Without the cut none does.

**Cause** A policy is a setting of the catalog, and of two assignments made apart the one with the higher Lamport clock wins (`applySetting` in `internal/snapshots/catalog/settings.go`, `stamp.beats` in `tables.go`).
That clock counts records, so the site that has been busier wins, however much later the other change was. Nothing keeps or reports the loser. By the code, `policy remove`, `policy zone`, quotas and limits are merged in the same way.

**Right result** Nothing expires that either of two conflicting versions keeps, until an operator has settled the conflict. At the least the later change wins, or `policy set` does not exit 0 while a site is out of contact.

**How to avoid it** While sites are apart, change a policy at only one of them, or add a policy under a new name. Read `policy list` once they are in contact again.

**Test** `test/known/record/later-policy-change-lost.py`
