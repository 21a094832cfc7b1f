# Revoking a node left what its administrators had issued

**Found by** a model that wrote none of the code, testing access.

**Showed as** an administrator who still restored, though her issuer had ended with the node.

**Cause.** A node did not count as an issuer, and the record of an issuer did not say who had signed it.

**Fix.** The record names the signer, and a node's revocation is inherited like an administrator's. Older records are covered through the administrators that the register lists.

**Test.** `TestRevokingANodeEndsWhatItsAdministratorsIssued`, also with an administrator forged from the node's key.

**Cost.** More operators need a new profile after a node is stolen.
