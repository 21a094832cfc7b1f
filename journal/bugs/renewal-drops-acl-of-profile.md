# Renewing a profile drops its ACL

**Found by:** A model that wrote none of the code, testing the host's commands.

**Kind:** broken promise

**Promise:** "The host renews it by itself" (docs/security.md), and goes on backing up.

**Showed as:** An ACL lets the database's user read the host's profile. After root has renewed it, as any command does once a month, that user's backups fail with "permission denied". The file's group, which had no access, can now read the key.

**Cause:** `keepOwner` in `internal/config` copies the owner and the mode to the new file, but not the ACL. The group's bits of that mode are the ACL's mask.

**Fix:** It now shares `config.KeepAccess` with `dump`, which already kept the ACL.

**Test:** `TestAReplacedFileKeepsItsACL`.
