# A bucket key that no site remembered outlived its host

**Found by** a model that wrote none of the code. The key came from a cut-off site that was then destroyed. It was in no list, and still deleted objects after `revoke host`.

**Cause.** S3 had its own copy of the check of credentials, which let an unknown key pass and did not record it.

**Fix.** Keys go through the check of all credentials, which records one at its first use. A key with no entry is refused once its host, all of that host's keys or any node has been revoked. See [the decision](../s3-admission.md).

**Test.** `TestEveryRuleOfAdmissionHoldsOnEveryWayIn` and `TestAForgottenKeyIsListedOnceUsedAndEndsWithItsHost`.

**Cost.** After a node's revocation, new keys get 503 at a site until it hears of them.
