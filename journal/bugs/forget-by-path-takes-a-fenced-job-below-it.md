# `forget --path` took a fenced host's job below that path

**Found by:** A model that wrote none of the code.

**Showed as:** `forget --path /srv` also forgot the job of `/srv/payroll`, if that job excluded a file.

**Cause:** A fenced record lists only `/`, so the sources were guessed from the manifest. A folder above a source looks like a source with an exclusion, and the guess said yes.

**Fix:** The manifest now marks its sources. For older snapshots a guess counts only if the job's hash proves it. See [three answers](../three-answers.md).

**Test:** `TestAPathMatchesOnlyWhereItIsKnownToBeASource`, and `TestEveryCommandMeansTheSameSnapshotsInEveryTwin`.

**Cost:** Four bytes for each source and each folder above one, in abridged snapshots only.
