# A full site showed a backlog of 32 KiB while it lacked 40 MB

**Found by:** A model that wrote none of the code, as a lead. The model that looked into it showed it on real processes.

**Showed as:** `status` said "Waiting for room for 0 fresh and 2 older snapshots", and gave the link's backlog as 32 KiB. That is the figure by which an operator would add room.

**Cause:** The backlog was the segments in the queue. A site without room asks for no file lists, so most of its snapshots have no segments.

**Fix:** Such a site reports at least what the snapshots that it lacks have added at the sites that took them.

**Test:** `TestAFullSiteCountsAllOfItsBacklog`.

**Cost:** Its `status` reads the catalog's pending snapshots. The figure is in stored bytes, so it is more than the link will carry as deltas.
