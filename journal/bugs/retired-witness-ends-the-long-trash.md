# While one link is down, `site retire --force` still retires the running site with the longest trash period if the site that hears it is retired too, and its trash is lost.

**Found by:** A model that wrote none of the code, testing `site retire`.

**Kind:** loss

**Promise:** A site "must be stopped first if it has the longest trash period" (docs/runbook.md). "No administrator can empty the trash early without the recovery kit" (docs/security.md).

**Showed as:** s2 keeps its trash for 90 days, and s1 hears it throughout. With only the link from s0 to s2 cut, `site retire s2 --force` at s0 is refused, but `site retire s1 s2 --force` exits 0. So does retiring s1 and then s2. s0 frees a forgotten snapshot, and `undelete` fails at every site, also after `site add s2`.

**Cause:** `Expiry.retire` in `internal/mesh/expiry/sites.go` takes as witnesses only members that stay. `requireSilence` so never asks s1, although s1 has just answered the question about its own trash period.

**How to avoid it:** Check that `status` shows every running site in contact before you use `--force`.

**Fix:** None yet.
