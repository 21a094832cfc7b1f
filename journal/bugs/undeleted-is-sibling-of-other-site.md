# An undeleted snapshot was called a sibling of the next backup, if that was made at another site

**Found by:** The fix for [the same at one site](undelete-invents-siblings.md), which left this case.

**Kind:** wrong answer

**Showed as:** Two sites that were never apart marked both as `sibling`, and `latest` warned that they had been.

**Cause:** A backup builds only on visible snapshots. Nothing in its record told a snapshot in the trash from one of which its site had never heard.

**Fix:** The record names as `Passed` the last of the snapshots that its site had in the trash, and `catalog.Apart` follows those too.

**Rejected:** To make them parents would let a policy expire an undeleted snapshot for a backup that was never compared with it.

**Test:** `TestAnUndeletedSnapshotIsNoSiblingOfLaterBackupsAtAnotherSite`

**Cost:** Version 3 of a snapshot's record, which no release has written, gains a field, so its hash in `TestLaterVersionsAreStable` has changed. Backups by earlier releases can still be marked.
