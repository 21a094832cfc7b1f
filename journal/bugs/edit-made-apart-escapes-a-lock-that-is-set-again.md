# An edit at a cut-off site still lets its backups escape a lock that the policy once had

**Found by** a model that wrote none of the code, trying to break [the fix before](edit-made-apart-escapes-a-policys-lock.md).

**Showed as** a backup without a lock, as in that bug, if the policy had had the very same value earlier.

**Cause.** `Change.Knew` compares values, so knowing the earlier one counts for the later.

**Fix.** [A policy covers whatever was made apart from its start](../policy-locks.md), and no values are compared.

**Test.** `TestAPolicyCoversWhatIsNeitherBeforeItsStartNorAfterItsEnd`, the case "beside an edit that knew only an earlier lock of the same length".

**Cost.** That of the rule.
