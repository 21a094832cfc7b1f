# A replacement machine inherited the drain of the one that it replaced

**Found by:** A model that tried, on real processes, the leads that earlier fixes had left.

**Showed as:** A node was drained, and then replaced with `node replace`. The new machine joined as draining, and so took no data.

**Cause:** A node that joins kept the flag of the member of its name, which is right after a restart or a lost disk.

**Fix:** `node replace` marks the member, and the drain ends when another disk takes its name, also in a cold start. Until then the old machine goes on draining.

**Test:** `TestADrainEndsOnlyWithTheMachineThatIsReplaced`.

**Cost:** If a replacement is announced and never started, the node's next lost disk ends a drain.
