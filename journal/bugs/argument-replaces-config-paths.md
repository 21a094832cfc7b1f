# `backup --config FILE PATH` saves none of the file's paths, with exit 0 and no warning, although the manual says that lists are joined.

**Found by:** A model that wrote none of the code, testing the host's commands.

**Promise:** "The command line overrides the file, except that lists are joined", and "Nothing is left out unless you say so" (docs/backup.md).

**Showed as:** A file without `[[job]]`, like the packaged one, has `paths = ["etc"]`. `backup --config backup.toml /opt` saves only `/opt`. With `/opt` in a `--files-from` list, both are saved, and a file with `[[job]]` refuses the argument.

**Cause:** `setOwn` in `internal/cli/backup_config.go` drops `paths` on purpose when there are arguments. Neither the manual nor the help says that this list is an exception.

**Fix** The lists are joined, as the manual of 81cd221 said. A command on the command line still takes the place of the file's paths.

**Test** The end of `test/e2e/testdata/host/jobs.sh`.

**Cost** Such a command line now saves more, as another job.
