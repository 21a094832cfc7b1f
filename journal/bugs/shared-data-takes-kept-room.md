# A full site spends its hosts' kept room on a copy for which nothing is freed, and then refuses their backups

**Found by:** A model that wrote none of the code, testing a full site's replacements.

**Kind:** broken promise

**Promise:** Of new copies, only "a snapshot for which a policy would expire at least as many bytes" may use the kept room, and "the room returns after the trash period" (docs/runbook.md).

**Showed as:** Under `--keep-last 1`, a host's snapshot held 30 MB of files that another host also has. Its successor had 20 MB of new data and a log that compresses. s1 had 31 MB free and took no copies, but fetched this one and let the old one go. After the trash period and `gc` it had 11 MB free, and refused its own host's backup of 15 MB. 90620ca did not fetch the copy, and took the backup.

**Cause:** `replacements` in `internal/mesh/retention/replacements.go` now lets a snapshot with a parent count although it added less than its successor brings. `pays` compares it only with the next snapshot of its job, and so takes data that other hosts still use for data that will go. Without the log, the estimate in `holdsAlone` makes the same mistake, also in 90620ca.

**How to avoid it:** Add room as soon as `status` says that a site takes no copies.

**Fix:** None yet. The fix of `quiet-night-wedges-a-full-site` widened this fault, and stays: without it a full site stays behind after any quiet night, and expiry stops at every site. A fix needs to know which of a snapshot's chunks no other snapshot uses, which only a collection finds out.

**Test:** `test/known/storage/shared-data-takes-kept-room.py`
