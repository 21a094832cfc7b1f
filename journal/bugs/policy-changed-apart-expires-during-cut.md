# Of a policy that was changed at two sites while they were apart, the shorter version expires and frees what the longer one keeps.

**Found by:** A model that wrote none of the code, testing policies while sites are cut off.

**Kind:** loss

**Promise:** If a policy is changed at two sites while they are apart, "whatever either would keep stays until you set it again" (docs/retention.md, docs/deployment.md). "Little expires while a site is away" (docs/retention.md).

**Showed as:** During a cut, `fleet` was set to `--keep-last 1` at s0, and then to `--keep-last 100` at s1. Both exited 0. Within 15 s s0 had expired five of six snapshots. When the sites met, s1 hid them too,
and after the trash period both freed them. All that time `policy list` showed both versions, and said that "what any of its versions would keep stays". With the sites' parts swapped, all six stay.

**Cause:** The fix of [earlier-policy-wins-after-cut](earlier-policy-wins-after-cut.md) holds only if no pass runs during the cut. `Retention.mayApply` lets the first site apply a version that no other site has heard of,
and old snapshots are at every site, so nothing holds it back. `policy apply` does the same at any other site. When the other version arrives, nothing looks again at what was expired: neither `Due` nor `Orphaned` knows of policies.

**Fix:** A policy's expiry, a `forget` and a change of the policies now carry the vector of what their author knew. Whichever arrives second, a site sees that two were made apart, and puts the expiry in doubt (`internal/snapshots/catalog/doubts.go`).
It releases no expiry that is in doubt. Its leader plans the dataset again as if those snapshots had not expired, and undeletes what is kept (`internal/mesh/retention/retrial.go`).
That also covers a policy of another name that was set meanwhile, a version that covers other hosts, a dispute that is settled before the retrial, and a change at a site that was retired meanwhile.

Judging every expiry again before its release would have needed no new field. But a policy that was set, applied and removed would then have brought back all that it had expired.

**Test:** `TestAnExpiryIsJudgedAgainByAPolicyThatWasSetMeanwhile`, `TestARetiredSiteBringsBackWhatItsPolicyKeeps`, `TestRemovingAPolicyUndoesNothingThatItIsKnownToHaveExpired`,
`TestAnExpiryIsInDoubtOnlyIfItAndAChangeWereMadeApart` and `TestAnExpiryIsReleasedOnlyOnceJudgedByEveryChangeThatWasHeard`.

**Cost:** Key 19 in those records, and a row for each snapshot that a policy has put in the trash. Each change of a policy reads those rows. What comes back stays for seven days, like anything that is undeleted.
A retrial keeps what some member does not list, so one during a rebuild may bring back more than it must.

**Still so:** An expiry or a change that an earlier release made says nothing of what it knew, and raises no doubt.
A retired site's change of policy raised none after a checkpoint either, which [has been fixed](checkpoint-hides-expiry-from-changed-policy.md).
