# Ransomware was not flagged at a site that lacked the latest snapshot

**Found by:** A model that wrote none of the code, testing retention.

**Showed as:** Neither that backup nor the later ones had a flag, and `--keep-last 3` expired every good snapshot.

**Cause:** The site compared with the newest snapshot that it had heard of, found it unreadable, and reported no loss.

**Fix:** A backup is compared with its nearest good ancestors on every line of descent, which are just what a policy may let it displace. What one site had not seen is left to the first backup that builds on it. An ancestor that can't be read makes the backup unproven.
Comparing contents at expiry was weighed and dropped: snapshots that a policy has thinned lie months apart, and all rotating logs would look rewritten.

**Test:** `TestABackupIsComparedWithAllThatItCouldDisplace` in `internal/front`.

**Cost:** After a partition, one backup is compared twice. If a host is restored after an unflagged ruined sibling, its backups are flagged until that sibling is forgotten.
