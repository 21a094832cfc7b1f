# A rebuilt site was healthy without most of the bytes

**Found by:** A model that wrote none of the code, testing the operator's tools.

**Showed as:** Backups went on during a rebuild over a slow link. The site was healthy while it lacked 30 of 54 MB.

**Cause:** A rebuild ended after two further rounds, whatever was then pending.

**Fix:** After those rounds it ends only if it lacks at most a twentieth as much as it has, by the snapshots' logical sizes. Waiting for nothing to be pending would never end under load, and a fixed share would not where retention
keeps little. So each further round allows another twentieth. The rule has a new kind of log entry, and the older kinds apply as they did.

**Test:** `TestARebuildDoesNotEndWithoutMostOfTheBytes`.

**Cost:** A rebuild takes longer under load. While backups keep coming, the newest can still be at one site only.
