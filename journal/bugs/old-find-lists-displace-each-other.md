# After an upgrade, a policy still expires every old snapshot of one long list for those of another, if the lists came from `find`.

**Kind** loss

**Status** open

**Found by** a model that wrote none of the code, testing a fix

**Promise** A policy applies separately to each job. The changelog says that the last snapshots of a long list from before the upgrade stay until they are forgotten.

**Showed as** 81cd221 saved the output of `find data/a data/b` and of `find data/c data/d` in turn, each over 4 KiB. After the upgrade, `--keep-last 1` expired all four snapshots of the first job. With `find -type f` one of each stays.

**Cause** A list that names its folders is whole from those folders down, so `manifest.Sources` returns two short paths. `oldJobs.read` in `internal/mesh/retention/oldjobs.go` takes whatever is under 4 KiB for a backup of the common folder, and so both for one job. 81cd221 has it too; the fix for long lists left it.

**Right result** Old snapshots that hold different entries of a partial common folder do not displace each other.

**How to avoid it** Hold the last old snapshot of each such job before a policy runs.

**Test** `test/known/retention/old-find-lists-displace-each-other.py`
