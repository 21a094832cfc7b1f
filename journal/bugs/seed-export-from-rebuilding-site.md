# `seed export` at a rebuilding site wrote empty disks

**Found by:** A model that wrote none of the code, testing the operator's tools.

**Showed as:** The export exited 0 and said that the disks held what the other site lacked. They held 133 of 30,000,000 bytes.

**Cause:** It took the list of the first site that answered for all that there was.

**Fix:** It passes over a site that is rebuilding, and fails if there is no other.

**Test:** `TestAnExportPassesOverASiteThatIsRebuilding`.

**Cost:** A site that is rebuilding cannot be the source of disks.
