# Hosts that a node's revocation had locked out were never `late`

**Found by** a model that wrote none of the code, testing retention and reports.

**Showed as** no finding and no alert for a host whose backups all exited 12.

**Cause.** A host whose credentials counted as revoked was taken for retired.

**Fix.** Only a revocation of the host's own credentials ends the expectation.

**Test.** `TestAHostThatIsLockedOutWithItsSignerIsStillExpected`.

**Cost.** None.
