# With `--config` and `--exclude-file <(command)`, only the first job leaves anything out, and the backup exits 0.

**Found by:** A model that wrote none of the code, testing jobs and their configuration.

**Promise:** "The command line overrides the file, except that lists are joined", and its patterns count for each job (docs/backup.md).

**Showed as:** With two jobs and `*.key` from `<(cat excludes)`, the first job left its key out and the second saved its own, with no warning.

**Cause:** Each job opens the list anew (`openList` in `internal/cli/backup_sources.go`), and the second finds the pipe empty. `takeStdin` refuses a second reader only of `-` and `/dev/stdin`. `--files-from` is read the same way.

**Fix** A list that comes from an inherited descriptor is read once and kept for all jobs. A named pipe is still opened anew, since a job's `before` may feed it.

**Test** `TestAsAnAdministratorWould/several-jobs`.

**Cost** None.
