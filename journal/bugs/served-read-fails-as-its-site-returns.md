# A served disk failed a read just as its site came back

**Found by** the simulation, in the world `images` at seed 3, once other changes had given that seed another history. Release 0.6 has the same code.

**Showed as** an I/O error to the guest, although reads are to wait while a site is away.

**Cause.** A read waits if a site that it could not reach may come back. It asked that of the sites' latest state, and not of its own failure. While it asked the next site, a probe found the first one back. So no site was away, and the error went to the guest.

**Fix.** The read's own error says whether a site was away.

**Test.** `TestASteadyReadOutlastsASiteThatReturnsWhileTheNextIsAsked`.
