# When the very newest snapshot was out of reach, the newest that could be had was fetched as history

**Found by:** A model that wrote none of the code, testing the mesh.

**Showed as:** Night 16 arrived behind 7 older nights, because the site had heard of a 17th that no site in reach had.

**Cause:** A parked snapshot kept the place of the newest.

**Fix:** A job keeps its last 256 snapshots that are later than all that the site lists, and the last that is not parked leads.

**Test:** `TestTheNewestInReachLeads` in `internal/mesh/schedule`.

**Cost:** Those that are out of reach are found to be so one after another, with a local check each.
