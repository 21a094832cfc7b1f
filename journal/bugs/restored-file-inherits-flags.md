# A restored file gets `chattr` flags that it never had

**Found by:** A model that wrote none of the code, testing the host's commands.

**Kind:** broken promise

**Promise:** Files are stored with their "`chattr` flags" (docs/backup.md), and "metadata that cannot be set causes a warning" (docs/restore.md).

**Showed as:** A file that is restored below a folder with `+d` or `+A` comes back with those flags, and no warning. That also happens in place, if the folder got its flag after the file was made. A flag that was set on a file after the backup stays too.

**Cause:** `setFlags` in `internal/host/restore/flags.go` only adds flags, and `worker.finish` does not call it for an entry that has none.

**Fix:** A new file or folder loses the `+d` and `+A` that it inherited. Flags such as `+C` stay on purpose: an operator sets them on the target to say how to store what is restored. A flag that somebody set on an unchanged file stays too.

**Test:** `TestWhatIsRestoredDoesNotInheritNoDump`.
