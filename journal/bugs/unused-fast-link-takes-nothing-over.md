# A fast link that had carried nothing yet took nothing over from a very slow one

**Found by:** A model that wrote none of the code, testing the mesh.

**Showed as:** 15 MB stayed on 1.5 Mbit/s for 79 s beside an idle link of 500 Mbit/s.

**Cause:** A link without a sample counted as having no rate, so nothing was recalled for it.

**Fix:** An idle link that has carried under 128 KiB is given one segment to try. That may be recalled in turn. At first the link that lost the segment could take it again at once, so a request that hung went round for ever. A segment now goes to another link, and is tried only once.

**Test:** `TestALinkThatHasCarriedNothingIsTriedBesideAVerySlowOne` and `TestASegmentThatIsRecalledForAnUntriedLinkGoesToThat` in `internal/mesh/schedule`.

**Cost:** If the unknown link is slower still, the segment comes back only after eight times as long as the first link would have taken.
