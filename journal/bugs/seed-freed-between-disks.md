# Collection freed what one seed disk had brought before the next came

**Found by:** A model that wrote none of the code, testing the operator's tools.

**Showed as:** The source was destroyed and retired while two disks were on their way. With a collection after each import, one or two of four snapshots stayed lost.

**Cause:** Collection goes on without the manifest of a lost snapshot that was never whole here, and frees what only its missing part names. An export spreads manifests and data over all its disks.

**Fix:** An import first notes in the site's log which snapshots it may concern: those that are pending, and any older one of which the site hears later. Collection needs the manifests of those, lost or not.
Sparing only the imported packs would not do, since an import stores no chunk that the site has already. A manifest on every disk would not help the disks that exist.

**Test:** `TestDisksOfADestroyedSiteOutlastACollectionBetweenThem`.

**Cost:** After an import, a lost snapshot with part of its manifest missing holds back collection until it is forgotten.
