# While a job was in doubt, a policy kept no good copy of newer files that were slowly encrypted

**Found by:** The fixer of `deletion-blinds-the-slow-guard`, of which it is a twin that needs no deletion.

**Kind:** loss

**Promise:** "Once files that compressed begin to give way to files that don't ... a policy keeps the last snapshot from before" (docs/retention.md).

**Showed as:** A user encrypts a twentieth of a job, which leaves it in doubt for 23 days. New documents are saved in that time, and then encrypted. `--keep-last 3` expires every snapshot that has them intact.

**Cause:** A doubt kept one snapshot, from before the documents were written, and backups were compared only with that.

**Fix:** `guardOfNewer` in `internal/front/away.go` also looks for harm to those files of the last snapshot that the kept one lacks. If there is some, the new snapshot spares the last one.

**Test:** `TestADoubtLeavesNoNewerFilesUnguarded`.

**Cost:** Up to four more snapshots for a job in doubt, and a comparison with each at its commits.

**Not covered:** A job that is `Unusual` has no second guard for newer files whose replacement is merely unusual too, and leaves no sign of encryption. That would keep four more snapshots of every host whose users edit photos or Word files.
