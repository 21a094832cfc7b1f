# A site that took no copies promised to catch up in milliseconds, and downloaded data only to drop it

**Found by** a model that wrote none of the code, testing the mesh.

**Showed as** "Fetching 1 fresh and 0 older snapshots, for about 27ms more", below the warning that the site takes no copies. In the next minute the link carried up to 99 MB.

**Cause.** The estimate divided the queue by the links' rate, whatever the room. The site learnt of its room only by fetching a segment every five seconds.

**Fix.** Once a single segment has found no room, the site fetches none until its nodes report more. It gives no estimate meanwhile, and `status` says that it is waiting for room.

My first version took that one refusal as final, and stalled in one run of ten. A segment is also refused while others wait in open packs. So a site with any room left for copies tries again, after pauses that grow while its room stays the same.

**Test.** `TestASiteThatTakesNoCopiesDownloadsNoneAndGivesNoEstimate`.

**Cost.** The backlog in bytes leaves out the snapshots whose file lists the site has yet to ask for.
