# When the site that runs the policies is rebuilt, it expires the last good import, which it had kept, for encrypted backups.

**Found by:** A model that wrote none of the code, testing the flags for rewritten data, and rebuilding a site.

**Promise:** A policy keeps a snapshot if every newer one is worse, and the newest import gives way only to a backup that was made since it was imported. What a site shows does not depend on the order in which records arrived.

**Showed as:** A host made two backups of encrypted files. A minute later its good history was imported, and three more backups were flagged `rewritten`. `--keep-last 2` kept the last import. Once s0 had been wiped and was healthy again, the policy expired that import at both sites. After a mere restart it stays.

**Cause:** `cameBefore` in `internal/mesh/retention/imports.go` goes by `Arrived`, which is when this site heard of a snapshot, to the minute. A rebuilt site hears of all at once. A tie protects the import only from a job's very first backup, so the unflagged second one becomes its heir. Without a rebuild the same happens if the import comes within the same minute as such a backup.

**Fix** A record now gives the date of the newest good import that it, or a good ancestor, was compared with (`follows`), and only such a backup takes a good import's place. So every site judges alike, whenever it heard of either. This also covers a backup that is made before its site has heard of the import. Naming the import by its ID, my first thought, would have compared each host anew with ever older imports as a policy thinned them.

**Test** `TestAnImportGivesWayToNoBackupThatCameBeforeIt`, which went by times of arrival and now shows that those don't matter, and `TestABackupIsComparedWithAllThatItCouldDisplace`.

**Cost** After the upgrade, the newest import stays until the next backup.
