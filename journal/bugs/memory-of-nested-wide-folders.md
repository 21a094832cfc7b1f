# A repeated backup of hundreds of wide folders that are nested in each other takes over 256 MB

**Found by:** The fixer of `memory-of-wide-folders`, from the code.

**Kind:** broken promise

**Promise:** "Memory stays under 256 MB" (docs/backup.md).

**Showed as:** 349 MB for 600 nested folders of 700 files with names of 240 bytes. Side by side, the same folders take 202 MB.

**Cause:** Every folder above the one being saved stays open. One that gets nothing from the shared budgets still holds about 500 KB. A heap profile at a depth of 1,000 showed 435 MB of old entries, which `manifest.Narrowest` decodes ahead, and some 100 MB in the cache's pages, listings and stretches.

**How to avoid it:** Back up such a tree as several jobs, or allow half a megabyte for each level.

**Fix:** None yet. Decoding one node at a time would leave over 100 KB a level, which is still too much for the 4,096 levels that are allowed. A real fix puts all of an outer folder's state on disk while an inner one is saved.
