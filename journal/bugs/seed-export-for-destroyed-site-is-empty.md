# `seed export` for a destroyed site writes empty disks, and says that they hold what the site lacks

**Found by** a model that wrote none of the code, testing the operator's tools

**Promise** `seed export` writes what a site lacks.

**Showed as** A site is destroyed, and `kit rebuild-site` has written its new folders. An export for it, to travel with the new machines, exits 0 with "the disks hold what s1 lacks of 0 snapshots at s0; this run wrote 0 B", and gives no warning. Retiring the site first makes the export refuse, and adding it again brings the empty export back. No option exports everything.

**Cause** `planDataset` (`internal/host/seed/export.go`) skips each snapshot that the site last claimed to list. Those claims stand until the rebuilt site has made contact, and the export does not look at whether the site is in contact.

**Fix** The export warns when the site is out of contact, and `--all` writes every snapshot. The source cannot tell a destroyed site from one that is cut off. Writing everything by default would turn a backlog's disks into the whole store's.

**Test** `TestAnExportForASiteThatIsOutOfContactSaysWhatItLeavesOut`.

**Cost** None.
