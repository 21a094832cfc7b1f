# After an upgrade, no policy ever expires the old snapshots of a large folder from which something was excluded.

**Found by:** A model that wrote none of the code, testing the upgrade.

**Promise:** The rules apply to each job, which is the backups that name the same paths. The changelog makes an exception only for jobs with over 4 KiB of paths.

**Showed as:** An earlier release (ab4c962, and 81cd221 alike) ran `backup tree --exclude '*.tmp'` twelve times, on a folder of 200 files that gained one each night. Its own dry run of `--keep-last 2` would expire ten. After the upgrade and three more backups, that policy kept all twelve, each as `last`, and `report` had no finding. With nothing excluded, all twelve expire.

**Cause:** `manifest.Sources` descends into every `Partial` folder, and a folder with something excluded is one. If the paths of what remains pass 4 KiB, `oldJobs.read` in `internal/mesh/retention/oldjobs.go` takes them for a long list, and makes a job of each different set of names, which no new snapshot joins. So each old snapshot whose names differ from the others' stays for ever, and a site that held a steady size keeps its whole old history beside the new.

**Fix** One rule replaces the two that went by the length of the list. An old snapshot that holds its folder only in part is of the job of a later one, old or new, if that has all that it has and little more. Otherwise it starts a job of its own. So a folder that keeps or gains names expires as it did. One that has lost a name at its top does not: it can't be told from a list, and the data stays.

**Test** `TestAnOldSnapshotGivesWayOnlyToANewOneThatHasItsFiles`.

**Cost** None.
