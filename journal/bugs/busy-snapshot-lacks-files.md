# A busy snapshot lacks files that existed throughout, with exit 0

**Found by:** A model that wrote none of the code.

**Kind:** loss

**Promise:** Exit 0 means that all that was asked for is saved.

**Showed as:** With one file that kept moving, up to 18 of 20 backups lacked it and exited 0.

**Cause:** A file that is never where the backup looks leaves the same traces as a temporary file.

**Fix:** A busy source is swept four times, and [the kernel is asked](../second-look.md#files-that-are-never-where-the-backup-looks) about renamed files. Where it does not tell, a file that evades every look can still be missed.

**Test:** `TestAFileThatIsNeverWhereTheBackupLooksMakesTheSnapshotPartial`, `TestAFileThatEvadesTheWalkAndOneSweepIsSaved` and `TestALiveServerRaisesNoAlarm`.

**Cost:** A third more processor time for the unchanged files of a host that is never still.
