# A running site that has yet to be upgraded is retired without `--force`, and `site lost` says that nothing is lost while it holds the only copy of new backups

**Found by:** A model that wrote none of the code, testing the operator's tools.

**Kind:** wrong answer

**Promise:** A site that any remaining site still hears needs `--force`, and must be stopped first if it has the longest trash period (docs/runbook.md).

**Showed as:** s0 is upgraded. s1 runs the earlier release with a trash period of 30 days, answers with its protocol version, and confirms a backup. `site retire s1` at s0 exits 0, and `site lost` says "No snapshot is lost." with no warning. An operator who retires a site in place of upgrading it is told nothing. It is the same from 81cd221 and from ab4c962.

**Cause:** `Expiry.retire` in `internal/mesh/expiry/sites.go`, and `survey` in `lost.go`, take a refusal for the protocol version as silence. So the site counts as gone, and its trash period is never asked for.

**How to avoid it:** Upgrade a site, and let it catch up, before you retire it.

**Fix:** None yet.

**Test:** `test/known/operator/retire-mid-upgrade-needs-no-force.py`
