# A host that a stolen node had forged became valid for good by renewing

**Found by** the model that fixed `renewal-outlives-revoked-node`.

**Showed as** a credential that worked at every site after the node's revocation had spread.

**Cause.** The renewal gave it an honest signer, and a record like that of any host. The revocation listed only the hosts that the node had signed last.

**Fix.** A renewal of a host that has no entry records the certificate that was shown. Such a host is revoked with any node that has signed it, whichever came first.

**Test.** `TestAForgedHostDoesNotOutliveTheStolenNodeByRenewing` and `TestTheRegisterDoesNotDependOnTheOrderOfNews`.

**Cost.** An honest host whose entry was lost with its site ends with any of its signers. A forgery that renewed under an earlier release has an entry, and must be revoked by its key.
