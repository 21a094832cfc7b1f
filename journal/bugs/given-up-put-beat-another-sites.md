# A PUT that was given up at a stalled site beat a later one at another site

**Found by** a model that wrote none of the code.

**Showed as** 1 to 9 of 60 keys that went back to their old bytes at both sites, after clients had left a paused site.

**Cause.** A write was ranked when the leader decided it, which was after the stall.

**Fix.** A position has the leader's time, and every kind of write is ranked by that. It still ranks above what its site shows.

**Test.** `TestAWriteRanksByItsArrivalAmongThoseOfOtherSites`.

**Cost.** A copy or the completion of an upload waits for its position before it reads the bucket.
