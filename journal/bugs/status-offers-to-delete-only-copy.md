# A rebuilt site was healthy beside the only copy of a backup

**Found by** A model that wrote none of the code, testing recovery.

**Showed as** A site was rebuilt before its disks were mounted. They held a backup that no other site had. `status` was healthy and offered to delete their old folders, and `site lost` listed nothing.

**Cause** The site took the folders for explained if any site had heard of their lineage, and never opened the catalog in them. The first fix changed only the warning's words.

**Fix** Each node compares that catalog with the site's records. While it names snapshots of which the site has not heard, the site is not healthy, its `site lost` lists them, and that of other sites warns. They are saved with `export --from`.

**Test** `TestARebuiltSiteNamesTheBackupThatOnlyItsOldDisksHave`.

**Cost** A node that has such folders reads their catalog into memory once at each start.
