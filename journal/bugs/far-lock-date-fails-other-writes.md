# A far Object Lock date failed other clients' writes

**Found by** a model that wrote none of the code. Such PUTs got 500, and so did a third of the plain PUTs beside them.

**Cause.** The request that they shared to the leader could not be encoded.

**Fix.** `bucket.IsDate` refuses the date as it is parsed, with 400.

**Test.** `TestAFarDateIsRefusedAndHarmsNothing`.

**Cost.** None.
