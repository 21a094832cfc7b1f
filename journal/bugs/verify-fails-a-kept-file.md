# `--verify` fails a file that `--overwrite` has kept

**Found by:** A model that wrote none of the code.

**Kind:** wrong answer

**Promise:** `--verify` and `--overwrite` do what their help says.

**Showed as:** With `never` or `if-newer`, a kept file of the same time and other content made the restore exit 1.

**Cause:** The verification took every file with the snapshot's time for one that the restore had written.

**Fix:** The restore records which such files it has kept. One that differs gets a warning.

**Test:** `TestVerifyFailsOnlyWhatTheRestoreWrote`.

**Cost:** A temporary file, beyond 50,000 kept files.
