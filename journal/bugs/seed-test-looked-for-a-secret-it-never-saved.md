# The test of a seed disk's secrecy could not fail

**Found by** reading the test.

**Showed as** a stray `secret.txt` in the test's own folder.

**Cause.** The test wrote its secret outside the folder that it backed up.

**Fix.** It writes it into that folder.

**Test.** The seed test in `test/e2e/seed_test.go`, which still passes.

**Cost.** None.
