# A restore point was listed while its disks were away

**Found by** The simulation's world `bucket-loss`.

**Showed as** A site listed a new restore point whose data it could not read, or had on one node.

**Cause** A point needed only a listed seal, which had passed the gate at some earlier time.

**Fix** Every point needs a new claim of the gate. One that an operator asks for also gets [the whole confirmation](../confirming.md).

**Test** `TestEveryConfirmationHoldsAllOfSaved`, and seeds 1 to 14 of `bucket-loss` in CI.

**Cost** `bucket points --make` reads the objects that are in no point which another site lists. At a lone site that is the whole bucket.
