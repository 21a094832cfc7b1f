# A policy kept one snapshot too many of a dump that does not compress and always has the same size

**Found by:** An earlier lead, which its fixer reproduced.

**Promise:** `--keep-last 3` keeps three (docs/retention.md).

**Showed as:** Every backup from the second on was taken to be spoiling, so the first would stay for up to 456 days. Numbered gzip logs of about one size did the same, for less long.

**Cause:** Noise of the same size under the same name counted as possible encryption, unless the intact snapshot knew that the job replaces its data. The first snapshot never knows that, and stayed the intact one.

**Fix:** A file that has had a third content under its name, between the two snapshots or just before them, is being renewed (`isRenewed` in `internal/front/routine.go`). It still counts if it loses its signature.
Excusing the usual amount instead would have hidden an attack beside a dump.

**Not covered:** The backup in which such a file changes after a pause keeps the one before, until the file changes again. Ransomware that encrypts the same files anew each night, and leaves any signature, is taken for a rotation after three rounds.

**Test:** `TestADumpIsNotTakenForRansomware`, cases `of-one-size`, `beside-documents` and `beside-an-attack`.

**Cost:** One look-up in a third snapshot for each sampled file.
