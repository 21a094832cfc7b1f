# A full site refused restic's index while it collected

**Found by** `TestABrimfulSiteTakesWhatResticNeedsToPrune`, once, on a very busy machine.

**Showed as** 403 for the first index at a full site.

**Cause.** A collection copies live data into the reserve before it drops the old packs. An index may use only the first eighth of the reserve, and met those copies there.

**Fix.** While any pack is condemned, the object waits for the reserve, for up to 20 s. Before it is refused, the nodes free what has been dropped. Keeping that eighth from collection would not do, since a whole pack needs seven eighths and locks may take two.

**Test.** `TestResticsIndexWaitsForTheReserveThatACollectionHasTaken`.

**Cost.** A refusal can take 20 s. If a collection holds the reserve for longer, the answer is 503, which restic retries. It was 403 at first (`TestResticsIndexIsToldToRetryWhileALongCollectionHasTheReserve`).
