# A node that was stolen before its first start could not be revoked

**Found by** a model that wrote none of the code, testing access.

**Showed as** `credential revoke node` exiting 1, with advice to use a key that no command showed.

**Cause.** A node entered the register only by itself, once it ran.

**Fix.** `node add`, `node replace` and `site add` show the site the new node's certificates, which it verifies and registers. A bare key would have let an administrator list any key under any name.

**Test.** `TestANodeThatHasNeverRunCanBeRevoked`.

**Cost.** One more call for each node. Revoking a name after `node replace` ends the replacement too, even before it has run. The nodes that `init` and `kit` write offline still enter only when they run.
