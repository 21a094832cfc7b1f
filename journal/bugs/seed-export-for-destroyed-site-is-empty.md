# `seed export` for a destroyed site writes empty disks, and says that they hold what the site lacks

**Found by** a model that wrote none of the code, testing the operator's tools

**Promise** `seed export` writes what a site lacks.

**Showed as** A site is destroyed, and `kit rebuild-site` has written its new folders. An export for it, to travel with the new machines, exits 0 with "the disks hold what s1 lacks of 0 snapshots at s0; this run wrote 0 B", and gives no warning. Retiring the site first makes the export refuse, and adding it again brings the empty export back. No option exports everything.

**Cause** `planDataset` (`internal/host/seed/export.go`) skips each snapshot that the site last claimed to list. Those claims stand until the rebuilt site has made contact, and the export does not look at whether the site is in contact.

**Fix** The source cannot tell a destroyed site from one that is cut off, so it keeps the data. For a site that is out of contact, the export writes the backlog, and then everything else as far as the disks have room. The result says if only the backlog is whole. `--backlog` stops there. A first fix only warned, and added `--all`.

**Test** `TestAnExportForASiteThatIsOutOfContactLeavesNothingOut`. No test fills the disks between the two parts.

**Cost** Without `--backlog`, the export and the import for a site that is merely cut off take as long as those of the whole store, or of full disks.
