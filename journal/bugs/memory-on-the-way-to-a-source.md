# A repeated backup of hundreds of nested wide folders took over 256 MB if the job also named a file at their bottom

**Found by:** A model that wrote none of the code, testing recent changes to the backup's walk.

**Kind:** broken promise

**Promise:** "Memory stays under 256 MB, plus any lists of paths that you supply" (docs/backup.md).

**Showed as:** A job names the top of 600 nested folders of hundreds of files, and one file in the deepest. Its second backup takes over 300 MB. With the top alone it takes about 200 MB.

**Cause:** `subfolder` in `internal/host/backup/inner.go` passes over a folder that leads to another source, so that is saved in its usual turn, while all those above it are open. The entry memory-of-nested-wide-folders names this as a cost, and the manual does not.

**Fix:** A folder that lies inside one source and leads to another is saved ahead like its neighbours. `isInsideSource` in `internal/host/backup/place.go` decides that for both orders.

**Not covered:** A folder that is itself a source is still saved in its usual turn. So a job that names hundreds of wide folders, each directly inside the last, still holds half a megabyte for each.

**Test:** `TestDeepFoldersOnTheWayToASourceHoldLittle`. `TestSourcesBelowSubfoldersThatAreSavedFirst` guards the new order.

**Cost:** That of memory-of-nested-wide-folders, for these folders too.
