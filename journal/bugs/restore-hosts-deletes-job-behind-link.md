# `restore-hosts --delete --verify` deletes all that it has just restored of a job behind a symlink, and says `restored` with exit 0.

**Found by:** A model that wrote none of the code, testing `restore-hosts`.

**Kind:** wrong answer

**Promise:** "Where two jobs overlap, the newer files stay, and `--delete` spares the sources of both" (docs/disaster.md).

**Showed as:** `/srv/data` is a link to another disk. One job saves `/srv/data/`, and a later one of the same dataset saves `/srv`. The summary said "2 restored", and the target had only a link out of itself. Without `--delete` the second job fails on every run, and the message advises `--delete`.

**Cause:** `fleetRestore.write` in `internal/cli/restore_hosts.go` spares an earlier job's source only if the newer snapshot has nothing at that path. Here it has the link, so the folder is pruned to make way for it.

**Fix:** A newer job's symlink at or above an older job's source gives way to the folder in its place, with or without `--delete` (`Layer.Over`). If the older backup went through that very link, there is a warning. If not, the folder may be out of date, and the job is `doubtful`. Making the link and restoring behind it was rejected: the link may lead out of the target.

**Test:** `TestAsAnAdministratorWould/restore-hosts-links`.

**Cost:** The link is not made.
