# A floor that was turned on at a cut-off site stayed off

**Found by** a model that wrote none of the code, testing retention.

**Showed as** four of five weekly snapshots expired, after `policy floor --on` had lost to an earlier `--off` for a wider pattern at another site.

**Cause.** A counter of the switches that a site had heard of was taken for their order.

**Fix.** A switch that turns the floor off names the records of those that it knew to turn it on, and overrides only those. For switches from before format 5, turning it on also raises the counter to the date.

**Test.** `TestAFloorIsTurnedOffOnlyByASwitchThatKnewItWasOn`.

**Cost.** After switches that were made apart, an `--off` may have to be given again.
