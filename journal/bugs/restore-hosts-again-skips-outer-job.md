# A second `restore-hosts --verify --delete` says `restored` of a job whose files it neither mends nor verifies.

**Kind** wrong answer

**Status** open

**Found by** a model that wrote none of the code, testing a fix

**Promise** `--verify` reads each host's files back and checks them, `--delete` deletes what the snapshot lacks, and `restored` means that the newest snapshot is back.

**Showed as** A host saved `/srv`, and then `/srv/db`. After one run, a file in the target's `/srv` was emptied, as a power cut can leave it, and a stray one was added. A run with `--verify --delete` said "2 restored" and exited 0, with the file still empty and the stray one there. With jobs side by side, both are put right.

**Cause** Once the note holds a job whole and a newer one overlaps it, `restoreJob` in `internal/cli/restore_hosts.go` writes it with `restore.Never`, and `write` then drops `--verify` and `--delete` in silence. The fix for reruns brought this path; 81cd221 left the outer job out altogether.

**Right result** What the newer job does not cover is restored and verified, or the summary says that it was not.

**How to avoid it** Delete `TARGET/.meshvault` first if every site is in reach, or use `restore --verify`.

**Test** `test/known/retention/restore-hosts-again-skips-outer-job.py`
