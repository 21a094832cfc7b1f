# Collection freed what one seed disk had brought before the next came

**Found by:** A model that wrote none of the code, testing the operator's tools.

**Showed as:** The source was destroyed and retired while two disks were on their way. With a collection after each import, one or two of four snapshots stayed lost.

**Cause:** Collection goes on without the manifest of a lost snapshot that was never whole here, and frees what only its missing part names. An export spreads manifests and data over all its disks.

**Fix:** Each disk's label says how many its export has. An import of only some first notes that in the site's log. Until the rest have come, collection needs the manifests of the snapshots that were pending then, or are older, lost or not.
My first version never ended that wait, and a drill showed snapshots that were lost for other reasons stopping all collection after any import.
Sparing only the imported packs would not do, since an import stores no chunk that the site has already. A manifest on every disk would not help the disks that exist.

**Test:** `TestDisksOfADestroyedSiteOutlastACollectionBetweenThem` and `TestALostSnapshotHoldsNothingBackOnceAllDisksHaveCome`.

**Cost:** Labels have three new fields. While disks are outstanding, or for good after an import of an earlier release's disks, an older lost snapshot with part of its manifest missing holds back collection until it is forgotten.
