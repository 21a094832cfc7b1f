# Uploads of the same bytes at the same time were each charged in full

**Found by** a model that wrote none of the code.

**Showed as** 403 for 20 MB of distinct bytes under a quota of 40 MB. Six copies had been uploaded at once.

**Cause.** Each upload finds the chunks missing, stores them and pays. The copies go with the next collection, and the charge stayed.

**Fix.** For a host with a quota, an upload names its new chunks to the leader, which remembers them for a minute or two. A chunk that the same host has just been charged for counts as one that was found there. So the upload pays for it only if the first one is never saved.
Charging only the largest of the copies was not built: uploads that each store another part of one object would then pay for one part.

**Test.** `TestTheSameBytesAtOncePayOnce` and `TestCopiesAreFreeOnlyForTheirHostAndWithinBounds`.

**Cost.** Each new chunk adds about 25 bytes to a call that was made anyway, and the leader keeps up to 131,072 names. The free copies take room until the next collection, so a night has at most three quotas of them. A new leader begins with no names.
