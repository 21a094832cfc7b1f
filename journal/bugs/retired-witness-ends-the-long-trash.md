# While one link is down, `site retire --force` still retires the running site with the longest trash period if the site that hears it is retired too, and its trash is lost.

**Found by:** A model that wrote none of the code, testing `site retire`.

**Kind:** loss

**Promise:** A site "must be stopped first if it has the longest trash period" (docs/runbook.md). "No administrator can empty the trash early without the recovery kit" (docs/security.md).

**Showed as:** s2 keeps its trash for 90 days, and s1 hears it throughout. With only the link from s0 to s2 cut, `site retire s2 --force` at s0 is refused, but `site retire s1 s2 --force` exits 0. So does retiring s1 and then s2. s0 frees a forgotten snapshot, and `undelete` fails at every site, also after `site add s2`.

**Cause:** `Expiry.retire` in `internal/mesh/expiry/sites.go` takes as witnesses only members that stay. `requireSilence` so never asks s1, although s1 has just answered the question about its own trash period.

**Fix:** One rule, in `Gossip.Survey`: every site that is heard is a witness, member or not, and silence counts only once all of them have answered. `requireStopped` applies it with and without `--force`. That closes three more ways, found by reading the code:

- The site was heard only by one that the retiring site could not reach. A witness is now asked through the site that hears it.
- With `--force`, a witness that could not be asked, as one of another version, counted as hearing nothing. The command now refuses.
- A witness whose leader was new had no links yet. It now also greets each node. No test shows this one.

**Test:** `TestASiteThatIsRetiredIsStillAWitness`, `TestAWitnessIsAskedThroughTheSiteThatHearsIt` and `TestASiteThatAwaitsItsUpgradeIsNotTakenForGone`.

**Cost:** A dead site can't be retired while a running one, even a retired one, can't be asked: that one must be upgraded or stopped first. Each step from witness to witness takes up to ten seconds more where addresses drop packets.

**Still so:** A site that no chain of calls from the retiring site reaches counts as stopped, even if its own calls get through.
