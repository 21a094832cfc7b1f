# Repair filled one node well beyond the others

**Found by** `TestRepairBeginsNoSpareThatWouldFillTheSite`, which failed in 23 of 36 runs.

**Showed as** a fullest node at 88.5 to 95.1% after a rack's loss, where the test allows 92%.

**Cause.** Any node within a tenth of the emptiest one's fullness could get reconstructed shards. At 85% that is over half of the room that is left. The first guess was the test's coarse lots of 2,048 packs, but lots of 64 still gave 89.0 to 92.6%.

**Fix.** Beyond half full, the tenth is of the room that is left. The fullest node then had 86.8 to 89.7% in 48 runs of the unchanged test.

**Cost.** On a nearly full site, fewer nodes may take a repair's writes at once. That was not timed.
