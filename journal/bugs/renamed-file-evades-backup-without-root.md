# Without root, a file that was renamed all the time evaded the backup

**Found by:** The model that wrote the rules for contested names.

**Kind:** loss

**Promise:** A file that existed throughout a backup is in the snapshot under one of its names, or the backup does not exit 0.

**Showed as:** The snapshot was `busy` and lacked the file, with exit 0.

**Cause:** Only fanotify was asked about renames, and its watch of a file system needs root.

**Fix:** Where that is refused, [inotify watches each folder](../contested-names.md#without-root), and the backup follows a file from name to name.

**Test:** `TestAFileThatIsRenamedAtFullSpeedIsSavedOrNamed` and `TestAFileThatIsNeverWhereTheBackupLooksMakesTheSnapshotPartial`.

**Cost:** Up to a quarter of the user's inotify watches, while the backup runs.
