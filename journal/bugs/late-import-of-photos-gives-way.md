# A good snapshot of files that do not compress, imported after a host's encrypted first backup, is expired for the encrypted ones.

**Found by:** A model that wrote none of the code, testing the flags for rewritten data.

**Promise:** History can be imported before or after a host's backups begin. A backup that has lost four fifths of the content is flagged `rewritten`, also after a late import, and a policy keeps the last good snapshot.

**Showed as:** The first backup of a host was of encrypted files. Yesterday's good snapshot, of 100 files that do not compress, was then imported. Four more backups had none of its content and no flag, and `--keep-last 3` expired the import. Imported first, it stays and the backups are `rewritten`.

**Cause:** The import is its job's first, so `judgeReplacement` in `internal/front/assess.go` finds the next backup only unproven. `assessApart` drops that doubt, so the backup counts as good. Since it arrived after the import, `lateImport` ends the comparing and `linkImports` makes it the import's heir. All this is at one site, which has heard of the import.

**Fix** The comparison with a late import now knows the backup before, which tells whether the job replaces its data regularly, so it needs no later backup to decide. Leaving the backup unproven would have left every later one unproven too.

**Test** `late-photos` and `late-dumps` in `TestABackupIsComparedWithAllThatItCouldDisplace`.

**Cost** None.
