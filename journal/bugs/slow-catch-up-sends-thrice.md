# Over 150 kbit/s a catch-up lost contact through its own traffic, and sent its data several times

**Found by:** A model that wrote none of the code, testing the mesh.

**Showed as:** 3 MB were not listed after 282 s, with 4.8 MB carried. The site passed its lead on.

**Cause:** BBR's least window overflowed the link's queue, and about a quarter of all packets were lost. A probe that lost two in a row ended all calls. So did five quiet seconds, a change of leader, and a fixed patience for a reply that waited its turn. Each ended call wasted up to 1 MB that was already in the socket.

**Fix:** A node whose bulk is arriving is alive. Probes and the watch on stalls get up to five times as long after slow answers. Patience begins anew with each piece of a reply. A leader does not pass the lead on while its site still fetches from the site that it can't reach. Below 64 KB/s a sender stays a little under the link's rate. More patient probes alone were right in only four runs of seven, and with the cap in five of ten.

**Test:** `TestAReplyThatIsArrivingOutlastsLostProbesAndItsPatience`, `TestASlowProbeGivesTheNextMoreTimeForAWhile` and `TestOnlyRepliesThatMayBeAheadOfACallRenewItsPatience` in `internal/mesh/wan`, and `TestAVerySlowLinkIsLeftRoomAndUsedAgainOnceItIsFast` in `internal/rpc`.

**Cost:** For a minute after a probe has taken over 0.75 s, a cut is noticed after up to 15 s and not 3. A link below 64 KB/s is used to about nine tenths, and takes about a minute to be used fully once it is fast again.
