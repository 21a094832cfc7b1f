# After one site's clock was once ahead, `latest` picked the earlier sibling

**Found by** a model that wrote none of the code, testing the mesh

**Showed as** After a failover to a site whose clock was a year ahead, later failovers gave the earlier sibling, although all clocks were right again.

**Cause** A site overtook by raising its Lamport clock to the time, which did nothing once it was beyond that.

**Fix** The host's cache keeps the Order of the dataset's last snapshot, and the site moves its Lamport clock past that when a backup begins. A host's word can move the clock only so far, so that none can exhaust it.

**Test** `TestABackupComesAfterTheHostsLastOneAtAnotherSite`

**Cost** None.
