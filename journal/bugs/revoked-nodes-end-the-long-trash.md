# A mesh's administrator ends a site's long trash period without the kit, by revoking its nodes and then retiring it

**Found by:** A model that wrote none of the code, testing revocation and the retirement of sites.

**Kind:** loss

**Promise:** No administrator can empty the trash early without the recovery kit (docs/security.md). The site with the longest trash period must be stopped before it is retired (docs/runbook.md), which a stolen profile can't do.

**Showed as:** s1 kept its trash for 90 days, and `site retire s1 --force` was refused. After `credential revoke node` for each of its nodes the same command exited 0, although they all ran, and s0 freed a forgotten snapshot.
The owner then gave s1 new credentials on its own disks. Its trash still showed 90 days, but `undelete` failed at both sites. After the `site add` that the refusal asks for, s1 dropped the snapshot too.

**Cause:** `requireStopped` (`internal/mesh/expiry/sites.go`) takes a site that nobody hears for stopped. A revoked node is refused at the handshake, so `trashPeriod` and `Gossip.Survey` get no answer from it.
Revoking needs only a profile. Once s0 has freed the snapshot, the `Join` binds s1 to that release.

**Fix:** [A site that is taken back keeps its trash](taken-back-site-loses-its-trash.md). The retirement still works, as it must for a site whose machines were stolen, but it ends no trash period at that site.
With that fix alone the script that showed this bug restores the snapshot, after `site add` and `undelete` at s1.

**Test:** `TestASiteThatIsTakenBackUndeletesFromItsTrash`.

**Cost:** None further. Until the site is taken back it has the only copy, and refuses `undelete`.
