# An added site was healthy while it was empty

**Found by:** A model that wrote none of the code, testing the operator's tools.

**Showed as:** A site whose link to the mesh opened ten seconds late was healthy from the fifth second, with none of four snapshots.

**Cause:** Any site with the mark of a first start stopped waiting for a first contact after four seconds.

**Fix:** A site that was added has a sponsor that has run, so it always waits for a catalog, and `site is-new` does not end that wait. It keeps the mark, which spares it the wait for other sites that have yet to start.

**Test:** `TestANewcomerThatIsCutOffIsNotAllSites`. That test used to wait for the newcomer to be healthy, which was the bug. It now demands that it is rebuilding, and still that `--wait-for all` runs out.

**Cost:** Until its first contact, an added site takes backups but refuses what needs the whole catalog.
