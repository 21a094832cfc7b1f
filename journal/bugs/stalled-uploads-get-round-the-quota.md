# A host got round its quota by leaving uploads unfinished

**Found by** a model that wrote none of the code, looking for ways round the gate.

**Showed as** five objects of 4 MiB under a quota of 14 MiB. Each had first been sent but for its last byte, in a request that stayed open.

**Cause.** An upload was counted when it ended. Until then, or for good if its node died, another could reuse its bytes for nothing.

**Fix.** While more is to come, each window is counted as unsaved before it is stored. The upload takes that over at its end, unless another write has. Counting it as saved at once would fail all of several parallel uploads of which only some fit.

**Test.** `TestAnObjectPaysOnceWhicheverUploadStoredItsBytes`.

**Cost.** For a host with a quota, a call to the leader and an entry of the log for each 2 MiB of new data. It needs format 5.
