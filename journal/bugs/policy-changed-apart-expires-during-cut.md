# Of a policy that was changed at two sites while they were apart, the shorter version expires and frees what the longer one keeps.

**Found by:** A model that wrote none of the code, testing policies while sites are cut off.

**Kind:** loss

**Promise:** If a policy is changed at two sites while they are apart, "whatever either would keep stays until you set it again" (docs/retention.md, docs/deployment.md). "Little expires while a site is away" (docs/retention.md).

**Showed as:** During a cut, `fleet` was set to `--keep-last 1` at s0, and then to `--keep-last 100` at s1. Both exited 0. Within 15 s s0 had expired five of six snapshots. When the sites met, s1 hid them too,
and after the trash period both freed them. All that time `policy list` showed both versions, and said that "what any of its versions would keep stays". With the sites' parts swapped, all six stay.

**Cause:** The fix of [earlier-policy-wins-after-cut](earlier-policy-wins-after-cut.md) holds only if no pass runs during the cut. `Retention.mayApply` lets the first site apply a version that no other site has heard of,
and old snapshots are at every site, so nothing holds it back. `policy apply` does the same at any other site. When the other version arrives, nothing looks again at what was expired: neither `Due` nor `Orphaned` knows of policies.

**How to avoid it:** Do not shorten a policy while a site is out of contact, and look in `trash` when `policy list` shows two versions.

**Fix:** None yet.
