# While one link is down, `site retire --force` retires the running site with the longest trash period, and its trash is lost

**Found by:** A model that wrote none of the code, testing the core.

**Promise:** A site "that any remaining site still hears needs `--force`, and must be stopped first if it has the longest trash period" (docs/runbook.md). "No administrator can empty the trash early without the recovery kit" (docs/security.md).

**Showed as:** s2 kept its trash for 90 days, and s1 heard it throughout. With only the link from s0 to s2 cut, `site retire s2` at s0 said that s2 still answers, and `--force` then exited 0.
The other sites freed a forgotten snapshot. s2's `trash` showed 90 days left, but `undelete` failed at every site, also after `site add s2`. With the link up, the retirement is refused. `test/known/core/broken-link-ends-the-long-trash.py` shows it.

**Cause:** `Expiry.retire` in `expiry/sites.go` asks the witnesses (`StillHeard`) only without `--force`. Whether a site is running, for `spareLongestTrash`, it decides by one direct call of five seconds.
A site that does not answer that call counts as stopped. Once it is taken back, `update.admit` bars it from undeleting what the others have released, though it has the whole snapshot.

**Fix** With `--force`, a site that does not answer the question about its trash period is retired only if no remaining site still hears it (`requireSilence` in `internal/mesh/expiry/sites.go`). Relaying the question through the witnesses would have spared a refusal, but not covered a link that is too slow for a new connection.

**Test** `TestOneBrokenLinkDoesNotLetTheLongestTrashBeRetired`.

**Cost** A forced retirement of a site that has just stopped waits until the sites have noticed, for up to 30 s. A running site that this one can't reach must be retired from a site that can. One that no site in reach hears is still not protected.
