# A drain waited for a lost pack's remains without saying why

**Found by** the author of [that wait](drained-node-takes-the-remains-away.md).

**Showed as** a `node drain` that had the same few packs "to move" for ever.

**Cause.** The node's load counted remains among its packs, and did not tell them apart.

**Fix.** `node drain` says how many packs are lost, and how to end the wait. Its JSON has `lost_packs`.

**Test.** `TestADrainSaysThatItWaitsForALostPackAndItsAdviceWorks`.

**Cost.** None.
