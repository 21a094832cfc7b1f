# A site that had lost a copy from outside a fence freed nothing

**Found by** a model that wrote none of the code, in release 0.6. No recent fix caused it.

**Showed as** "nothing can be freed until the manifest of snapshot X is here" at every collection of a rebuilt site, and "1 on the way" without end.

**Cause.** A copy that a site has lost stays pending until the keepers have answered for it, which they can't while they are too few. The mark needs a pending snapshot's manifest, and no site sends that across a fence.

**Fix.** From format 7 on, such a copy is elsewhere at once if the site has nothing left of it. Otherwise collection shields its host's packs, as for a manifest that no site has, and goes on.

**Tests.** `TestASiteOutsideAFenceDoesNotWaitForWhatItHasLost`, and for the shield `TestASiteCollectsBesideADamagedCopyFromOutsideAFence`.
