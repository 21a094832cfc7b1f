# `diff ID latest --host NAME` compared with another dataset

**Found by** a model that wrote none of the code, testing the host's commands

**Showed as** Every file was shown as removed, with exit 0.

**Cause** The host and the dataset were taken from the ID only if both options were absent.

**Fix** Each is taken from the ID unless its own option is given.

**Test** `test/e2e/testdata/host/choosing-beside-id.sh`

**Cost** None.
