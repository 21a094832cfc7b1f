# A snapshot in one site's long trash was lost once each site had been rebuilt in turn

**Found by** a model that wrote none of the code, testing a fix.

**Showed as** a `trash` that offered the snapshot "for 90d", and an `undelete` that exited 1. The other site, whose period was 2 s, had been rebuilt first, and said healthy with no data.

**Cause.** A site fetched again only what it had not released itself, although it keeps a snapshot until all have released it.

**Fix.** It fetches again what it has lost of any snapshot that some member has yet to release, and is unhealthy until then.

**Test.** `TestALongTrashOutlastsTheRebuildOfASiteThatHasReleasedIt`.

**Cost.** A rebuild fetches as much trash as the longest period in the mesh holds, and the leader's look at the trash covers that too.
