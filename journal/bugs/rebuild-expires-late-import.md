# When the site that runs the policies is rebuilt, it expires the last good import, which it had kept, for encrypted backups.

**Found by:** A model that wrote none of the code, testing the flags for rewritten data, and rebuilding a site.

**Kind:** loss

**Promise:** A policy keeps a snapshot if every newer one is worse, and the newest import gives way only to a backup that was made since it was imported. What a site shows does not depend on the order in which records arrived.

**Showed as:** A host made two backups of encrypted files. A minute later its good history was imported, and three more backups were flagged `rewritten`. `--keep-last 2` kept the last import. Once s0 had been wiped and was healthy again, the policy expired that import at both sites. After a mere restart it stays.

**Cause:** `cameBefore` in `internal/mesh/retention/imports.go` goes by `Arrived`, which is when this site heard of a snapshot, to the minute. A rebuilt site hears of all at once. A tie protects the import only from a job's very first backup, so the unflagged second one becomes its heir. Without a rebuild the same happens if the import comes within the same minute as such a backup.

**How to avoid it:** `hold` the newest import until you have checked the host's own backups.

**Fix:** None yet.
