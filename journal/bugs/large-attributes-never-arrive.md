# A snapshot of files with large attributes never reached a site that missed its backup

**Found by** a model that wrote none of the code, testing replication.

**Showed as** a site that logged "the chunks asked for total 145867711 bytes" for each try, and never listed the snapshot.

**Cause.** A plan reads 512 manifest nodes at once, whatever their size, as [collection did](large-attributes-stop-gc.md).

**Fix.** The same.

**Test.** `TestAWalkMayAskForMoreLargeNodesThanOneReadHolds`.

**Cost.** The sender holds up to 512 MiB of such nodes for a page of the plan.
