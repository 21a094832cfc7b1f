# A running site that has yet to be upgraded is retired without `--force`, and `site lost` says that nothing is lost while it holds the only copy of new backups

**Found by:** A model that wrote none of the code, testing the operator's tools.

**Promise:** A site that any remaining site still hears needs `--force`, and must be stopped first if it has the longest trash period (docs/runbook.md).

**Showed as:** s0 is upgraded. s1 runs the earlier release with a trash period of 30 days, answers with its protocol version, and confirms a backup. `site retire s1` at s0 exits 0, and `site lost` says "No snapshot is lost." with no warning. An operator who retires a site in place of upgrading it is told nothing. It is the same from 81cd221 and from ab4c962.

**Cause:** `Expiry.retire` in `internal/mesh/expiry/sites.go`, and `survey` in `lost.go`, take a refusal for the protocol version as silence. So the site counts as gone, and its trash period is never asked for.

**Fix:** `rpc.Client.OtherVersion` dials nodes and reports a refusal for the version, which comes after the node has proved who it is. `Gossip.StillHeard` counts that as an answer, also at the witnesses. So `site retire` refuses such a site, even with `--force`, since its trash period can't be asked for. Without `--force` it also refuses while a remaining site runs another version, and so can't say whom it hears. `site lost` warns and names the site, retired or not. `node recover` had the same fault: at the first node to be upgraded it took the running majority for gone. It now refuses.

**Test:** `TestASiteThatAwaitsItsUpgradeIsNotTakenForGone` and `TestASiteIsNotRecoveredWithoutNodesThatAwaitTheirUpgrade` in `test/e2e`.

**Cost:** `site retire` and `site lost` take up to five seconds longer for a site whose addresses drop packets, and `node recover` up to two.

A new site with the mark of a first start [had the same fault](first-start-takes-other-version-for-down.md).
