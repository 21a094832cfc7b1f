# After an upgrade, a policy still expires every old snapshot of one long list for those of another, if the lists came from `find`.

**Kind** loss

**Found by** a model that wrote none of the code, testing a fix

**Promise** A policy applies separately to each job. The changelog says that the last snapshots of a long list from before the upgrade stay until they are forgotten.

**Showed as** 81cd221 saved the output of `find data/a data/b` and of `find data/c data/d` in turn, each over 4 KiB. After the upgrade, `--keep-last 1` expired all four snapshots of the first job. With `find -type f` one of each stays.

**Cause** A list that names its folders is whole from those folders down, so `manifest.Sources` returns two short paths. `oldJobs.read` in `internal/mesh/retention/oldjobs.go` takes whatever is under 4 KiB for a backup of the common folder, and so both for one job. 81cd221 has it too; the fix for long lists left it.

**Fix** An old snapshot gives way to another old one only if that has all that it holds whole. They still count as one job, since a folder with something excluded looks the same, so they share a policy's slots.

**Test** `TestJobsOfOldRecordsAreReadFromTheirManifests`. Its case `one with something left out` had different entries in its two halves, and so asserted the bug. It now has the same entries throughout, and the former tree is the case `two lists of a few folders`. Someone else should check that change.

**Cost** Of the old snapshots of a folder with something excluded at its top, a few more may stay until a new backup builds on them.
