# Good history that is imported after an encrypted backup is expired in favour of the encrypted ones.

**Kind** loss

**Status** open

**Found by** a model that wrote none of the code, testing a fix

**Promise** History can be imported before or after the backups of a host begin. The site compares each backup with the good snapshots whose place it could take.

**Showed as** The first backup of a host was of encrypted files. The three days before were then imported, all text. Four more backups had no flag, and `--keep-last 3` expired all three imports. Imported first, they stay and the backups are `rewritten`.

**Cause** `past` in `internal/front/past.go` looks at imports only if a backup has no good ancestor, and the first backup counts as good. `linkImports` in `internal/mesh/retention` still lets the imports give way, and `markFlaws` compares only sizes. 81cd221 has it too.

**Right result** An import gives way only to a snapshot whose content, or whose good ancestor, was compared with it.

**How to avoid it** Import before the first backup, or hold the newest import.

**Test** `test/known/retention/late-import-gives-way-to-ransomware.py`
