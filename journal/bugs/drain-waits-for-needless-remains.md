# A drain waited for the next collection

**Found by** A model that wrote none of the code.

**Showed as** At a site that had healed from a loss, a drain stayed at four packs for hours.

**Cause** Nothing can move the remains of lost packs, and only the end of a collection gave them up.

**Fix** While a node that is draining or gone has remains, the leader makes the same check every few seconds.

**Test** `TestADrainWaitsForNoCollectionToGiveUpNeedlessRemains`.

**Cost** None.
