# curl could not use a mesh administrator's exported credential

**Found by** a model that wrote none of the code, testing access.

**Showed as** a connection that the node closed without an answer.

**Cause.** OpenSSL completes a lone certificate with the root, and a second certificate had to be a site's authority.

**Fix.** The mesh's own root at the end of a chain is ignored.

**Test.** `TestTheRootAtTheEndOfAChainIsIgnored`.

**Cost.** None.
