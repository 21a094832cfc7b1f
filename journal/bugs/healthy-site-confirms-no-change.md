# A site that confirms no change says that it is healthy

**Found by:** A model that wrote none of the code.

**Showed as:** Of four nodes, one had no `--disk`, and another program filled two disks. Changes were refused, and `status` only warned about the disks.

**Cause:** Since a change needs two copies, `statecopy.Problems` takes each node that is up and not refusing for one that has a copy. A node's report does not say whether it was given a disk.

**Fix:** None yet. The report needs that field.

**Test:** `test/known/storage/healthy-site-confirms-no-change.py`, which is expected to fail.

**Cost:** None.
