# With `--config` and `--exclude-file <(command)`, only the first job leaves anything out, and the backup exits 0.

**Found by:** A model that wrote none of the code, testing jobs and their configuration.

**Kind:** broken promise

**Promise:** "The command line overrides the file, except that lists are joined", and its patterns count for each job (docs/backup.md).

**Showed as:** With two jobs and `*.key` from `<(cat excludes)`, the first job left its key out and the second saved its own, with no warning.

**Cause:** Each job opens the list anew (`openList` in `internal/cli/backup_sources.go`), and the second finds the pipe empty. `takeStdin` refuses a second reader only of `-` and `/dev/stdin`. `--files-from` is read the same way.

**How to avoid it:** Put the list in a file.

**Fix:** None yet.
