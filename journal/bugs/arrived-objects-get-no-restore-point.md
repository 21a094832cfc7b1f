# Most objects that had arrived from a lost site got no restore point

**Found by** a model that wrote none of the code, testing the operator's tools.

**Showed as** about 63 of 90 objects that had wholly arrived, but were in neither the bucket nor a restore point once their site was retired. Collection freed them.

**Cause.** Offered objects fill a link whenever the [step](../bucket-steps.md) under way leaves room, so they arrive far ahead of their seals. The site had only that step's list of keys, and the [rescue](../bucket-rescue.md) could not name the others.

**Fix.** A site that is behind on a bucket fetches the list of keys of each other site's newest seal at once, in history's share of the link. Behind means two pending seals, or one for a second.
Refusing offers instead would have hidden the loss, and saved no object.

**Test.** `TestObjectsThatCameAheadOfTheirSealsOutliveTheirSite`. With real processes, all of 71, 34 and 35 stored objects could be read, against 28 of 56 before.
Drafts of the test passed without the fix: with a short trash period, restore points are frequent and bring the lists.

**Cost.** While a site is behind, it asks for one more plan for each such bucket, at most once a second and for about a fifth of the time. A node may cross twice, if a step wants it at the same moment. Neither was measured.

**What stays.** An object can still cross in the seconds before it is sealed and that list has come. [No design avoids that](../bucket-rescue.md#bytes-that-come-before-their-key).
