# Over 150 kbit/s, `status` called a busy link unreachable for some seconds at a time

**Found by:** The author of [an earlier fix](slow-catch-up-sends-thrice.md), as what that left.

**Showed as:** In six catch-ups of 3 MB over 150 kbit/s and 250 ms, four had moments of up to 8 s in which `status` called the link unreachable. All six arrived.

**Cause:** Such a link loses about a sixth of its packets when it is full. `status` went by the leader's probes alone, while the bulk arrives at other nodes, or leaves. And after a missed probe, each further node got 3 s for a handshake that needed more, so a node could stay out of reach for over 30 s.

**Fix:** While a call or an answer from the site arrives at any node of this one, lost probes do not make the link unreachable in `status`, for up to a minute. A refusal still does at once, and a cut is noticed as soon as before, since nothing arrives. A probe that runs out of time after its handshake has begun gives the next more time.

**What failed:** Letting the 1.5 s between a missed probe and the verdict grow with the slowness of the last probes. And the traffic alone, for up to 30 s, which was wrong in four runs of ten: that showed the handshakes that never ended.

**Test:** `TestALinkOnWhichTrafficArrivesIsReachableWhileItsProbesAreLost` in `internal/mesh/replicate`, and `TestTrafficExplainsOnlyLostProbesAndOnlyForAWhile` and `TestProbesThatAreCutShortAfterAHandshakeGetMoreTime` in `internal/mesh/wan`. The script that showed it on real processes was right in eight runs of eight.

**Cost:** A link that drops only this site's calls, or only its leader's, is called unreachable up to a minute later. The scheduler still goes by the leader's probes.
