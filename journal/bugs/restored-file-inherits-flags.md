# A restored file gets `chattr` flags that it never had

**Found by:** A model that wrote none of the code, testing the host's commands.

**Kind:** broken promise

**Promise:** Files are stored with their "`chattr` flags" (docs/backup.md), and "metadata that cannot be set causes a warning" (docs/restore.md).

**Showed as:** A file that is restored below a folder with `+d` or `+A` comes back with those flags, and no warning. That also happens in place, if the folder got its flag after the file was made. A flag that was set on a file after the backup stays too.

**Cause:** `setFlags` in `internal/host/restore/flags.go` only adds flags, and `worker.finish` does not call it for an entry that has none.

**How to avoid it:** Restore into a folder without flags, or clear them with `chattr -R`.

**Fix:** None yet. Clear the flags that the entry lacks, other than the locks, as `setXattrs` removes an inherited ACL. Spare snapshots of releases that did not record flags.
