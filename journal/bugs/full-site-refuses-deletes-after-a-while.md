# A site whose disks were quite full took 37,000 deletes and then no more

**Found by** a model that wrote none of the code. Each further one got 503 `SlowDown`, which did not say that the site was full.

**Cause.** A delete goes to the bucket's journal, which only a seal empties, and a seal needs room.

**Fix.** While the site is full, deletes pass the bucket's bound of 16 MiB, and other writes are told that the site is full. Every node holds the journals in memory, so deletes too stop at 128 MiB for the whole site, with that same answer.

**Test.** `TestAFullSiteThatCannotSealStillDeletes`.

**Cost.** A full site's journals may take twice their usual memory.
