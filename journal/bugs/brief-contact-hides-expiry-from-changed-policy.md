# A retired site gives up snapshots that its new policy keeps, if a link came back for a moment before it returned

**Found by:** A model that wrote none of the code, testing the doubts of retired sites.

**Kind:** loss

**Promise:** "If one site expires snapshots while another changes any policy or the zone, they are judged again when the sites meet, and those that a policy then keeps are undeleted." A retired site that no longer knows why snapshots went "brings back all that it has of them" (docs/retention.md).

**Showed as:** During a cut s1 got `--keep-last 100`, while s0 took 1,100 backups, expired three of four snapshots by `--keep-last 1`, retired s1 and freed the three.
A link of 1 Mbit/s came back until s0 had the new policy, by when s1 had got only the start of what it had missed. Then s0 freed the 1,100.
When the sites met for good, s1 gave up the last copies of the three, and with a trash period of zero `undelete` no longer knew them. Without the brief contact all four come back at both sites.

**Cause:** [The fix](checkpoint-hides-expiry-from-changed-policy.md) in `doubtDroppedExpiries` (`internal/snapshots/catalog/doubts.go`) asks whether the checkpoint had heard of the change, but what matters is whether the expiry had.
Members that hear of a change after they have freed the snapshots have nothing left to doubt, and their next checkpoint spans the change all the same. The test of an unheard `forget` has the same form.

**Fix:** A retirement says what its author knew, and the retired site goes by that (`exposure.go`). Members free nothing without that site until they all have the retirement, so they judge by every change that it knew. Its record is never dropped.
Doubting every dropped expiry at any retired site with a policy would have brought back forgotten snapshots after each ordinary return.

**Test:** `TestABriefContactHidesNoDroppedExpiryFromARetiredSite`, for a policy and for a `forget`.

**Cost:** A new command, `catalog.retire.2`. A site whose retirement once missed a change of policy also brings back what checkpoints drop during any later retirement.
