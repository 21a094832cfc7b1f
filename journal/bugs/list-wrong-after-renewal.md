# After a renewal on the day of issue, `credential list` had the wrong signer and so the wrong state

**Found by** a model that wrote none of the code, testing access.

**Showed as** a host that was listed as revoked and worked, another that was listed as valid and was refused, and no renewal in `audit --hosts`.

**Cause.** A renewal was recorded only if it moved the expiry, which is to the day. The certificate was handed out all the same.

**Fix.** Every certificate has its audit entry, and replaces its signer's row in the register. Each is dated after the one that it renews, so all sites agree on the last.

**Test.** `TestTheRegisterAndTheAuditLogFollowEveryRenewal` and `TestTheRegisterDoesNotDependOnTheOrderOfNews`.

**Cost.** Each `credential renew` writes two catalog records. A host keeps one row for each node that has signed it.
