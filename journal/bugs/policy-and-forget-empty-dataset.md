# A policy and a forget at a cut-off site together emptied a dataset

**Found by** a model that wrote none of the code, testing retention.

**Showed as** no snapshot listed anywhere after the heal, and both freed.

**Cause.** The policy counted on the newest snapshot and the operator on the one before. A forgotten successor was taken as leave to free.

**Fix.** Only the site that took the `forget` can tell that it came first, by when each trash period began there. That site undeletes the older snapshot before it would release it. A `forget` made in the knowledge of the expiry reaches no site first, so it still frees both.

**Test.** `TestASnapshotComesBackIfItsSuccessorWasForgottenMeanwhile`.

**Cost.** None. With a trash period of zero, a successor that is freed in the same moment as the expiry arrives is not noticed.
