# A host could not restore its own files with large attributes

**Found by** a model that wrote none of the code, testing access.

**Showed as** a restore that failed for the host, and worked for an administrator.

**Cause.** The check of what a host may read asked for hundreds of manifest nodes at once, whatever their size, and the store refused a read of over 128 MiB, as [for collection](large-attributes-stop-gc.md).

**Fix.** The same. Nobody aimed at this bug: its script began to say RIGHT.

**Test.** `TestAWalkMayAskForMoreLargeNodesThanOneReadHolds`.

**Cost.** A node holds more memory for such a walk.
