# A repeated backup of hundreds of wide folders that are nested in each other takes over 256 MB

**Found by:** The fixer of `memory-of-wide-folders`, from the code.

**Kind:** broken promise

**Promise:** "Memory stays under 256 MB" (docs/backup.md).

**Showed as:** 349 MB for 600 nested folders of 700 files with names of 240 bytes. Side by side, the same folders take 202 MB.

**Cause:** Every folder above the one being saved stays open. One that gets nothing from the shared budgets still holds about 500 KB. A heap profile at a depth of 1,000 showed 435 MB of old entries, which `manifest.Narrowest` decodes ahead, and some 100 MB in the cache's pages, listings and stretches.

**Fix:** Folders that are wide, or over 32 deep, share 96 places. One that gets none puts its names in a temporary file, lets go of its past, saves its subfolders, and only then builds its own tree (`internal/host/backup/inner.go`). It holds a few kilobytes meanwhile.
The same backup now takes 207 MB, and 4,000 nested folders of 200 files take 204 MB, garbage included. Decoding one node at a time was not tried: it would leave over 100 KB a level, which is too much for the 4,096 levels that are allowed.

**Test:** `TestDeepFoldersHoldLittle`. `TestSubfoldersThatAreSavedFirstAreSavedAlike` and `TestChangesAroundSubfoldersThatAreSavedFirst` guard the new order. The package's other tests were run once with every folder in that order: four failed because they count on files being read in order of name, and one for the round trips below.

**Cost:** Such a folder looks at each name twice and saves its subfolders one at a time. After a lost cache it needs a round trip for each. Folders that are named as sources are not saved ahead.
