# Good history that is imported late is expired for backups of an almost empty folder, if a policy has freed the host's first backup.

**Found by:** A model that wrote none of the code, testing the flags for rewritten data.

**Promise:** History can be imported before or after a host's backups begin. A backup with under half the files of a good snapshot whose place it could take is `shrunken`, and a policy keeps the good one.

**Showed as:** A host had saved three small files from the start, as when its disk is not mounted, and `--keep-last 3` had freed its first backup. The three days before were then imported, with 100 files each. Four more backups had no flag, `report` had no finding, and the policy expired all three imports. While the first backup is still there, all three stay, although no flag shows even then.

**Cause:** `assess` in `internal/front/assess.go` discards the `shrunken` that the comparison with a late import gives, since "retention compares the sizes". `markFlaws` in `internal/mesh/retention/flaws.go` does so only from a snapshot with `Turnover.Backups() == 0` on. Once that one is freed, the oldest backup that remains counts as good.

**Fix** The comparison with a late import now flags the backup `shrunken`, as any other does.

**Test** `late-and-full` in `TestABackupIsComparedWithAllThatItCouldDisplace`.

**Cost** None.
