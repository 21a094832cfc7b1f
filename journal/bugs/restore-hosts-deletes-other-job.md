# `restore-hosts --delete` deletes the dump that it has just restored, and reports that job as `restored`.

**Kind** wrong answer

**Status** open

**Found by** a model that wrote none of the code, testing a fix

**Promise** Each job that ran in the last eight days of a dataset is restored, and `restored` means that its newest snapshot is back.

**Showed as** One job saved a command's output with `--stdin-filename /var/shop.sql`, and a later one saved `/var`. `restore-hosts --verify --delete` into an empty target said "2 restored" and exited 0, without the dump. In the other order of backups it is there.

**Cause** `restoreJob` in `internal/cli/restore_hosts.go` prunes for each job by itself, so the newer one removes a source of the older that was never on the host's disk. The fix for nested jobs names this cost in its note, but neither the manual nor the summary does. 81cd221 left the job out, and did not list it.

**Right result** `--delete` spares the sources of the other jobs in the run, or the summary says that the job was removed.

**How to avoid it** Give each job a dataset of its own, or leave out `--delete`.

**Test** `test/known/retention/restore-hosts-deletes-other-job.py`
