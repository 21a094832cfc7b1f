# `forget --path` took other hosts' snapshots of a central job

**Found by:** A model that wrote none of the code.

**Showed as:** With a wildcard that matched over 4 KiB of paths, `--path /home/alice` selected a server that had no such folder.

**Cause:** The first host's answer was remembered by the job, which all hosts share.

**Fix:** An answer is remembered by the hash of the sources.

**Test:** `TestAPathMatchesOnlyWhereItIsKnownToBeASource` and `TestAnAbridgedSnapshotsManifestHasItsSources`.

**Cost:** One manifest is read for each distinct list of sources, where it was one for each job.
