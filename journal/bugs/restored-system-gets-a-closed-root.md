# A restored system's root can shut out every user but root

**Found by:** A model that wrote none of the code.

**Kind:** wrong answer

**Showed as:** A backup of `/` that was restored under a umask of 027 got mode 750 and no attributes, with exit 0.

**Cause:** A folder's metadata is in its entry, and the root has none.

**Fix:** The root's first entry carries that metadata in a tagged field, and a new or empty target gets it. A field in the record would have needed every site upgraded, and an entry of its own would have been restored as a file by release 0.5.

**Test:** `TestARestoredSystemGetsTheMetadataOfItsRoot`.

**Cost:** The root's first node changes whenever the root's own time does. Earlier snapshots restore as before.
