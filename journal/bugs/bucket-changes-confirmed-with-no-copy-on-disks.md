# Legal holds and deletes were confirmed although no disk had them

**Found by** A model that wrote none of the code, checking its record of requests.

**Showed as** With all disks away, a site confirmed a legal hold and a delete. It then came back from its disks without either.

**Cause** Changes to buckets were left to the background rounds, which drop a refusal. The first version of the gate's confirmation also excused every change that has no data.

**Fix** [The gate](../confirming.md) settles each change. It excuses only those that make room or serve a restore, and only while a node is full.

**Test** `TestNoChangeToABucketIsConfirmedWhileTheDisksAreAway`.

**Cost** Such a change gets 503 after 10 s, although it has taken effect in the data folders.
