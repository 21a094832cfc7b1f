# A backup without root was filed under the wrong clone

A model that wrote none of the code found it. No recent fix caused it.

- **How it showed.** The manual's line for forgetting a clone forgot the original's snapshots.
- **Cause.** A backup that could not read the UUID took the ID of the last machine that agreed with it, even if two did.
- **Fix.** From format 7 on it keeps half an ID in that case.
- **Test.** `TestABackupThatMayBeOfEitherCloneIsFiledUnderNeither`.
- **Cost.** Such backups of both clones share one history, as clones with equal IDs do.
