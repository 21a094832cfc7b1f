# A former keeper went on serving an opened restore point

**Found by** a model that wrote none of the code.

**Showed as** objects that could be read outside a new fence, until the site had dropped the point.

**Cause.** A read-only bucket skipped all refusals, which was meant only for the wait after a rebuild.

**Fix.** Every read asks whether the site keeps the host. A client can still close the point.

**Test.** `TestAFormerKeeperServesNoOpenedPointButLetsItBeClosed`.

**Cost.** None.
