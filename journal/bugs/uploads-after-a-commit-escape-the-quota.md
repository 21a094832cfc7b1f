# Uploads under the key of a saved backup counted against no quota

**Found by** A model that wrote none of the code, reading the usage book.

**Showed as** A host with a quota of 5 MiB saved ten tiny backups, and sent 4 MiB under the key of each. A further backup then used all 40 MiB, and `usage` said 10 kB. It takes an altered program.

**Cause** The catalog has a backup's cost as it was settled, and later backups pay only for what they take over from unfinished ones.

**Fix** What comes after that counts as the host's backup with no key, which is never saved. A field for the excess would have needed a clause in five other rules.

**Test** `TestUploadsUnderTheKeyOfASavedBackupCount`.

**Cost** A read for each upload. [One key at two sites](key-used-at-two-sites-escapes-the-quota.md) needed a fix of its own.
