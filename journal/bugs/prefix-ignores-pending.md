# An ID prefix that also matched a snapshot on its way restored another snapshot

**Found by** a model that wrote none of the code, testing a record of requests

**Showed as** `restore PREFIX` exited 0 with another host's files, while `forget` refused the same prefix.

**Cause** `byPrefix` counted only listed snapshots as matches.

**Fix** It counts all that the site knows, also those on their way and in the trash.

**Test** `test/e2e/testdata/host/choosing-prefix.sh`

**Cost** A prefix may need one more digit.
