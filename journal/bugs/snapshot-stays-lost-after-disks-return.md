# A snapshot stayed hidden after its disks had returned

**Found by** a model that wrote none of the code, testing storage.

**Showed as** a whole snapshot that `site lost` named, after a site's disks were mounted 40 s late.

**Cause.** A node without disks [counted as full](draining-node-lets-gc-ignore-pins.md), which started a collection. That [took the manifest for lost](gc-frees-trash-while-disks-are-away.md), and had the snapshot hidden.
Replication looked at it again only when the site gained a pack.

**Fix.** Those two fixes keep it from being hidden. Replication also looks again when packs change shape, as they do when shards return. That part has no test of its own.

**Test.** `TestASiteListsNothingThatIsAwayAndAllOfItOnceTheDisksReturn`, `TestNothingIsFreedOrHiddenWhileTheManifestOfTheTrashIsAway`.

**Cost.** A site no longer fetches from the others what is only away. That waits for `disk accept-loss`, as the runbook always said.
