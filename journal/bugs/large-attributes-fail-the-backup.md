# A tree with large attributes in every folder could not be backed up

**Found by** a model that wrote none of the code, testing access.

**Showed as** exit 1 for each backup of 600 such folders.

**Cause.** The check at a commit asked for hundreds of manifest nodes at once, whatever their size, and the store refused a read of over 128 MiB, as [for collection](large-attributes-stop-gc.md).

**Fix.** The same. Nobody aimed at this bug: its script began to say RIGHT.

**Test.** `TestAWalkMayAskForMoreLargeNodesThanOneReadHolds`.

**Cost.** A node holds more memory for such a walk.
