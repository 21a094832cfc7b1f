# A node that was revoked before an upgrade left what its administrators had issued

**Found by:** Reading the code. It was then shown on real processes, from 81cd221.

**Showed as:** After the upgrade, an administrator and a restorer still worked, although they came from an administrator whom the revoked node had signed. That administrator was refused, as before.

**Cause:** The fixes for `revoked-node-leaves-second-generation`, `renewal-outlives-revoked-node` and `node-revoked-by-key-still-accepted` act when the revocation is made. One that was already stored gained nothing,
so a node that had been revoked by a bare key also stayed valid with all that it had signed.

**Fix:** A revocation of a node or a bare key now leaves a mark. The leader makes each one that lacks the mark again, by the same plan as the command, whenever it arrives. The audit log shows that in the leader's name.
Earlier releases did not record who had signed an issuer, so the plan also covers what was issued by an administrator of that site whom the register does not list.
A rule in `Register.revoked` would not do: old log entries call it, and must apply as they did.

**Test:** `TestANodesRevocationFromBeforeAnUpgradeEndsWhatItsAdministratorsIssued` and `TestRevocationsOfEarlierReleasesAreCompleted`.

**Cost:** Such operators need new profiles. They stay valid for the moment between the upgraded site's first election and the leader's first look. `--only`, which meant nothing for a node in earlier releases, is not honoured for those revocations.
