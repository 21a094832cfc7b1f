# A snapshot that `hold` undeleted got no seven days

**Found by** a model that wrote none of the code, testing a record of clients' requests.

**Showed as** a policy that expired it right after `hold --remove`.

**Cause.** Only an undelete's record started the seven days.

**Fix.** `hold` also writes an undelete for what was in the trash. Changing how a hold's record applies would have made nodes that replay old entries differ.

**Test.** `TestAHoldThatUndeletesCountsAsAnUndelete`.

**Cost.** One more record.
