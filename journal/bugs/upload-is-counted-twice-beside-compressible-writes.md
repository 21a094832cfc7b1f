# An upload counted twice if its host wrote compressible objects meanwhile

**Found by** a model that wrote none of the code.

**Showed as** 403 for 60 MB under an unused quota of 100 MB. [A fix](stalled-uploads-get-round-the-quota.md) caused it.

**Cause.** The other writes paid for the upload's announced bytes, and its last check added its whole size again.

**Fix.** That check leaves out what they have paid.

**Test.** `TestAnUploadCountsOnceBesideWritesThatCompress`.

**Cost.** None.
