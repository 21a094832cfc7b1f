# A test of a full site failed when a write had stalled

**Found by** `TestAFullSiteWithASmallReserveCollectsWhatWasWrittenAtOnce`, in two of 26 runs under `-race` on a crowded machine.

**Showed as** a `gc` that found no room to copy live data. With one write in eight delayed by two to four seconds, one run of 75 did so and freed nothing, so repeating `gc` while it freed something would not have helped.

**Cause** The test's nodes have a reserve of 1.2 MiB, and packs of 1 MiB. In that run one node had 1 MiB of its reserve in use before the collection began. A shard that is half a second late is left out of its pack and made again by repair, and the late one stays for 30 s as an orphan. The figures fit that, but the shard itself was not traced. It costs time, and no data.

**Fix** The test repeats a collection that has a problem, and fails at once if one frees nothing while the site is healthy and its nodes hold the same. `TestAFullSiteCanBeCollected` has the same reserve, and does likewise. It still fails if a wave's emptied packs are not dropped first.

Waiting for even nodes before the first collection failed: after stalls, a full site stays uneven until something is freed.

**Test** Those two.

**Cost** None.
