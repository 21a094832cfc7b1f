# Uploads of the same bytes at the same time are each charged in full

**Found by** a model that wrote none of the code.

**Showed as** 403 for 20 MB of distinct bytes under a quota of 40 MB. Six copies had been uploaded at once.

**Cause.** Each upload finds the chunks missing, stores them and pays. The copies go with the next collection, and the charge stays.

**Not fixed.** The leader's book keeps no names of chunks, so it can't tell these uploads from different ones. No fix was built.

**Test.** `test/known/storage/same-bytes-at-once-are-charged-each.py`, which is expected to fail.
