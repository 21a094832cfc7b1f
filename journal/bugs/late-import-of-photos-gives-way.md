# A good snapshot of files that do not compress, imported after a host's encrypted first backup, is expired for the encrypted ones.

**Found by:** A model that wrote none of the code, testing the flags for rewritten data.

**Kind:** loss

**Promise:** History can be imported before or after a host's backups begin. A backup that has lost four fifths of the content is flagged `rewritten`, also after a late import, and a policy keeps the last good snapshot.

**Showed as:** The first backup of a host was of encrypted files. Yesterday's good snapshot, of 100 files that do not compress, was then imported. Four more backups had none of its content and no flag, and `--keep-last 3` expired the import. Imported first, it stays and the backups are `rewritten`.

**Cause:** The import is its job's first, so `judgeReplacement` in `internal/front/assess.go` finds the next backup only unproven. `assessApart` drops that doubt, so the backup counts as good. Since it arrived after the import, `lateImport` ends the comparing and `linkImports` makes it the import's heir. All this is at one site, which has heard of the import.

**How to avoid it:** Import history before the host's first backup, or `hold` the newest import.

**Fix:** None yet.
