# A clone's first backups expired the original's, and so did all backups of a clone with equal IDs

The project's own records named it, as a limit of [the design](../clones.md).

- **How it showed.** With `--keep-last 2`, three backups from a copy of a machine put the original's last two in the trash.
- **Cause.** A new machine counted as a reinstallation until the earlier one had backed up again. With equal IDs, nothing in a record told the two apart.
- **Fix.** The earlier machine keeps a history of its own until it has had time to back up again. A stamp in the cache shows a copy. See [clones.md](../clones.md#before-the-clone-is-known-and-clones-with-equal-ids).
- **Test.** `TestEachCloneHasItsOwnHistory`, `TestStampsTellClonesFromRollbacks` and `test/fixed/run admin/clones-with-equal-ids`.
- **Cost.** A reinstalled host keeps more for about a week, and a record has a new key in format 7.
