# A config file's `./x` follows the working folder, and its `paths` the file

**Found by:** A model that wrote none of the code, as a lead without a script.

**Kind:** lost data

**Promise:** Nothing is left out unless the user says so.

**Showed as:** With `paths = ["."]` in `job/backup.toml`, run from the folder above, `exclude = "./job/precious"` meant `job/precious`, and `./x` was refused.

**Cause:** Patterns did not know where they were written.

**Fix:** If a job has relative `paths`, and the command line adds none, the file's patterns and lists start in its folder. One that would then lie in no source starts in the working folder, as before. A `!` pattern counts from both, so that it keeps what it kept.

**Test:** `test/e2e/testdata/host/config-relative-excludes.sh`.

**Cost:** Such a job may leave out other files than before. Jobs with only absolute paths are unchanged, since `./proc` under a timer means `/proc`.
