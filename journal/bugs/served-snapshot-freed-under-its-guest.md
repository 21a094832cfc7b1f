# An expired snapshot was freed under a running guest

**Found by** a model that wrote none of the code.

**Showed as** a contradiction in the manual: no timer deletes a chunk, yet a served snapshot could go after half a minute's cut.

**Cause.** Only a pin kept it once its trash period was over, and a pin lapses in 30 seconds.

**Fix.** Each renewal by `image serve` gives an expired snapshot a whole trash period again. The first attempt kept it with no lease until the server let go. A server that was killed for good then held space at every site for ever, and the simulation's world `images` failed four seeds of four.

**Test.** `TestAServedSnapshotGetsAWholeTrashPeriodAfterItsServerWasLastHeard` and `TestAKilledServersSnapshotGetsAWholeTrashPeriod`.

**Cost.** Such a snapshot takes its space for one more trash period. A server that is away for longer than that, seven days by default, still loses it.
