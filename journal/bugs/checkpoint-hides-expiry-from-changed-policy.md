# A retired site frees the last copies of snapshots that its own policy keeps, if the others have freed a thousand snapshots before it returns

**Found by:** A model that wrote none of the code, testing policies that are changed while sites are cut off.

**Promise:** "If one site expires snapshots while another changes any policy or the zone, they are judged again when the sites meet, and those that a policy then keeps are undeleted" (docs/retention.md). [The fix](policy-changed-apart-expires-during-cut.md) names this case as still open, but the manual and the README do not.

**Showed as:** During a cut s1 got `--keep-last 100`, while s0 expired three of four snapshots by `--keep-last 1` and retired s1. Then s0 freed 1,100 other snapshots, far less than one night's expiry in a fleet. When the sites met, s1 gave up its copies of the three, and with a trash period of zero `undelete` no longer knew them. Both sites had the new policy. With ten other snapshots, all four come back at both sites.

**Cause:** A checkpoint has dropped the expiries, so s1 ends the lives through `abandon` in `internal/snapshots/catalog/checkpoint.go`. `noteDroppedExpiry` and `doubtDroppedExpiries` raise a doubt only for an unheard `forget`, and do not look for a change of policy that the checkpoint had not heard of.

**Fix** A retired site doubts every expiry that a checkpoint has dropped, if that checkpoint had not heard of a change of the policies.

**Test** `TestARetiredSiteDoubtsADroppedExpiryThatMissedItsPolicy`.

**Cost** The site can't tell who expired those snapshots, so all of them come back, also those that an operator forgot. The members fetch them again, and policies expire them after seven days.
