# `test-restore --host` passed while the host's newest snapshot was lost

**Found by** a model that wrote none of the code, testing the operator's tools.

**Showed as** exit 0 for the older snapshot.

**Cause.** It took the newest snapshot that was visible.

**Fix.** It takes the snapshots that `restore-hosts` would. One that the site does not have whole gives exit 1, and is recorded as a failure if no site has it.

**Test.** `TestATestRestoreFailsForAsLongAsTheNewestIsLost`.

**Cost.** The command also exits 1 while the newest is on its way.
