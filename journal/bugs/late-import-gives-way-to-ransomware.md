# Good history that is imported after an encrypted backup is expired in favour of the encrypted ones.

**Kind** loss

**Found by** a model that wrote none of the code, testing a fix

**Promise** History can be imported before or after the backups of a host begin. The site compares each backup with the good snapshots whose place it could take.

**Showed as** The first backup of a host was of encrypted files. The three days before were then imported, all text. Four more backups had no flag, and `--keep-last 3` expired all three imports. Imported first, they stay and the backups are `rewritten`.

**Cause** `past` in `internal/front/past.go` looks at imports only if a backup has no good ancestor, and the first backup counts as good. `linkImports` in `internal/mesh/retention` still lets the imports give way, and `markFlaws` compares only sizes. 81cd221 has it too.

**Fix** A backup is also compared with the newest good import until one of its good ancestors has arrived after that import, and `linkImports` lets no import give way to a backup that arrived before it. This goes by each site's own order of arrival, so it misses a backup that was made at a site which had not yet heard of the import, and that reached the others after it.

**Test** The case `late-import` of `TestABackupIsComparedWithAllThatItCouldDisplace`, and `TestAnImportGivesWayToNoBackupThatCameBeforeIt`. `TestImportedHistoryIsKeptByItsDates` asserted that imports give way to backups that came before them. Its imports now arrive just before the last backup, and it expects what it did. Someone else should check that change.

**Cost** The newest import stays until the next backup.
