# The report said that a site held a bucket of which it had nothing

**Found by** a model that wrote none of the code.

**Showed as** a `one_site` finding that went away once an empty site came back into contact.

**Cause.** Any site in contact that was under 15 minutes behind counted as a holder.

**Fix.** A site that is behind must also list a seal with an object.

**Test.** `TestASiteWithNoObjectOfABucketDoesNotHoldIt`.

**Cost.** A new bucket is `one_site` until its first object has been copied, as a new dataset is.
