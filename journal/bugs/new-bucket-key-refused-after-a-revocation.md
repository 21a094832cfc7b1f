# A new bucket key was refused at a cut-off site, if its host had ever been revoked

**Found by** the model that wrote [the fix](bucket-key-outlives-its-hosts-revocation.md) which caused it.

**Showed as** 503 when a host failed over during a cut with a key that the other site had not heard of.

**Cause.** A site could not tell an unknown key from before a revocation from one that came after it.

**Fix.** A key carries a digest of the revocations of its host that its issuer knew. A site that knows the same ones accepts it.

**Test.** `TestAKeyFromAfterARevocationWorksAtACutOffSite`.

**Cost.** Such keys begin with `MW`, are up to seven letters longer, and need format 5 at every site. After a node's revocation unknown keys are still refused, since its thief can make any key.
