# A restored host ran the hook after, which deleted the restored dump

**Found by:** A model that wrote none of the code, testing [the fix for killed runs](../dead-runs.md), which caused it. It was in no release.

**Showed as:** The agent of a restored host ran `--after` without `--before`, and told of a failure that had never happened.

**Cause:** A run's debt is on disk for just as long as the backup reads, so a job that saves `/` saves it.

**Fix:** The file holds its own inode and birth time, and a copy is dropped. Leaving the folder out of backups would not cover other programs' copies.

**Test:** `TestARestoredCopyOfADebtOwesNothing` in `internal/host/agent`, and `test/fixed/run agents/restored-host`.

**Cost:** On a file system that renumbers its files at each mount, a debt does not outlast a restart. A restored disk image counts as a power cut, and so still runs the hook.
