# A test gave two nodes the same port

**Found by** `TestASiteIsAddedAgainIfItsSponsorLostTheRecord`, once.

**Showed as** `site add` rightly refused a site with one address twice.

**Cause** `FreeAddresses` asked the kernel for a free port, and a port that an earlier call had given to a node that had yet to start was still free.

**Fix** It returns no address twice in one process.

**Test** None of its own.

**Cost** None.
