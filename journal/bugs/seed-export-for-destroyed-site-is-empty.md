# `seed export` for a destroyed site writes empty disks, and says that they hold what the site lacks

**Kind** wrong answer

**Status** open

**Found by** a model that wrote none of the code, testing the operator's tools

**Promise** `seed export` writes what a site lacks.

**Showed as** A site is destroyed, and `kit rebuild-site` has written its new folders. An export for it, to travel with the new machines, exits 0 with "the disks hold what s1 lacks of 0 snapshots at s0; this run wrote 0 B", and gives no warning. Retiring the site first makes the export refuse, and adding it again brings the empty export back. No option exports everything.

**Cause** `planDataset` (`internal/host/seed/export.go`) skips each snapshot that the site last claimed to list. Those claims stand until the rebuilt site has made contact, and the export does not look at whether the site is in contact.

**Right result** The export says that the site is out of contact and that it goes by its last word, and can be told that the site is empty.

**How to avoid it** Start the rebuilt site and let it contact the source before you export.

**Test** `test/known/operator/seed-export-for-destroyed-site-is-empty.py`
