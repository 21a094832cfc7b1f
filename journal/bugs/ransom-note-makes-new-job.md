# If the paths of a job have a wildcard, one new name beside them keeps ransomware from being flagged, and `restore-hosts` calls the result `restored`.

**Kind** wrong answer

**Status** open

**Found by** a model that wrote none of the code, testing a fix

**Promise** A backup that has lost nearly all of the old content is flagged `rewritten`, `report` says so, and `restore-hosts` calls it `doubtful`.

**Showed as** A job saved `homes/*`, which matched 120 folders. All were encrypted, and a ransom note was left in `homes`. The backup had no flag, `report` had no finding, and `restore-hosts` exited 0. Without the note it is `rewritten`. The good snapshots are of another job, so a policy keeps them, but nobody is warned. Likewise 180 of 200 folders can go without `shrunken`.

**Cause** A job is the hash of the expanded list, and `past.add` in `internal/front/past.go` takes only snapshots of the same job, so this is a first backup. The fix that defined jobs caused it for lists of over 4 KiB: 81cd221 flags this backup. By the code, shorter lists had it before.

**Right result** The first backup of a job is compared, for its flags, with the newest snapshot that shares most of its sources.

**How to avoid it** Name the folder, without a wildcard.

**Test** `test/known/retention/ransom-note-makes-new-job.py`
