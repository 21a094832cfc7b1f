# A real bad sector cost a whole shard

**Found by** A model that wrote none of the code, reviewing the whole.

**Showed as** With one unreadable sector on each of three nodes, in different pages, a snapshot could neither be restored nor repaired.

**Cause** Linux gives EIO for a medium error only to cached reads. Direct reads get ENODATA, and the search for the bad page used those. The search also halved its
range each time, so a bad page cost ten of the 64 failures that a shard was allowed, and after six of them the rest counted as rotten unread.

**Fix** `vfsutil.IsDiskFault` is the one list of such errors, and also has EREMOTEIO and EUCLEAN. A failed read is repeated in steps of 64 KiB, and a failed step
page by page. Only after 64 bad pages in a row does a failed step count as bad throughout, until one succeeds.

**Test** `TestBadSectorsCostOnlyTheirPagesHoweverManyAndWhateverTheirError`.

**Cost** A shard with a bad sector takes one read for each 64 KiB. A long scratch can cost up to 15 good pages at its end.
