# A host that a revoked node had signed became valid for good by renewing at a site that had not heard

**Found by** a model that wrote none of the code, testing access.

**Showed as** a credential that restored at every site after the revocation had spread.

**Cause.** Only the present signer was looked up, and a renewal changes it.

**Fix.** The revocation lists the hosts that the node has signed. For one that the stolen node forged, see `forged-host-outlives-stolen-node`.

**Test.** `TestARenewalDoesNotOutliveTheRevocationOfItsSigner`. Its first two versions restarted the site without the revoked node, which a site refuses.

**Cost.** A catalog record for each such host. One whose renewal at another node has not been recorded yet is revoked too.
