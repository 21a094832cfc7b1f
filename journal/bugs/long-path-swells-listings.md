# Snapshots of a very long path made every listing huge

**Found by:** A model that wrote none of the code, testing access.

**Showed as:** 120 backups under a path of 1 MB, and twelve listings, took a node past 2 GiB.

**Cause:** The common folder was not bounded, and pages were bounded only by count.

**Fix:** The host cuts the folder to 4 KiB, the site refuses more than 8 KiB of paths and tags, and a page ends at 4 MiB of them.

**Test:** `TestLongListsAreAbridgedAndStillToldApart` in `internal/format/record`, and `TestPathsThatWouldSwellTheCatalogAreRefused` in `internal/front`.

**Cost:** None.
