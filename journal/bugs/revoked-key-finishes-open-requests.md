# A revoked key finished the requests that it had begun

**Found by** a model that wrote none of the code. A delete and a PUT whose bodies came 70 seconds after the revocation both succeeded.

**Cause.** The key was checked once, at the start of a request whose length the client chooses.

**Fix.** Each change names its key, and the leader admits that again as it decides. A transfer checks its key every second.

**Test.** `TestARevocationEndsOpenRequests`.

**Cost.** A few reads of local state for each batch of writes. A leader of release 0.4 skips the check.
