# Freeing a history that several sites had written stalled the site

**Found by** the drill, seed 430852, and a profile of its nodes.

**Showed as** collections that took up to 88 s after everything had expired, with no fault. One waited 16 s for a single entry of the log. Under load, the catalog's busiest path was `bypass`, below `reap`.

**Cause.** A freed snapshot's children are linked to all its ancestors. Lives were released and freed log by log. Where every site builds on the others' snapshots, as with a bucket's restore points,
freeing one site's snapshots linked each of the rest to all its elders. The drill's buckets had 2,300 points each.

**Fix.** Starting trash periods, releasing and freeing all take a life's ancestors first, if those are ready too (`ancestorsFirst`). Only the order changes, which already depended on the logs' random names.

Dropping the redundant links would work for any order. I rejected that, since `exposeParents` and a bucket's `coveredBy` read only direct links.

A checkpoint's pages still ended lives log by log, so [the redundant links are now dropped](checkpoint-stalls-a-rebuilt-site.md) after all, where they are many.

**Test.** `TestFreeingABraidedHistoryTakesWorkInProportionToItsLength`. For 180 snapshots, the 14,044 to 16,084 reads became 6,584 to 7,617. For 1,200 they are now 42,861 to 49,443.

**Cost.** Each of the three steps also reads a snapshot's parents.
