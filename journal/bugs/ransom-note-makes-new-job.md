# If the paths of a job have a wildcard, one new name beside them keeps ransomware from being flagged, and `restore-hosts` calls the result `restored`.

**Kind** wrong answer

**Found by** a model that wrote none of the code, testing a fix

**Promise** A backup that has lost nearly all of the old content is flagged `rewritten`, `report` says so, and `restore-hosts` calls it `doubtful`.

**Showed as** A job saved `homes/*`, which matched 120 folders. All were encrypted, and a ransom note was left in `homes`. The backup had no flag, `report` had no finding, and `restore-hosts` exited 0. Without the note it is `rewritten`. The good snapshots are of another job, so a policy keeps them, but nobody is warned. Likewise 180 of 200 folders can go without `shrunken`.

**Cause** A job is the hash of the expanded list, and `past.add` in `internal/front/past.go` takes only snapshots of the same job, so this is a first backup. The fix that defined jobs caused it for lists of over 4 KiB: 81cd221 flags this backup. By the code, shorter lists had it before.

**Fix** Until a job has an unflagged snapshot, `kin` in `internal/front/kin.go` finds the newest one of another job of whose sources it has four fifths, and the backup takes its flags from that comparison too. Not fixed: a wildcard that loses more than a fifth of its names, as when 180 of 200 folders go or the names themselves are changed, still begins an unflagged job. It looks like a second job that saves a part of the first. The old job's snapshots stay.

**Test** `TestANewNameUnderAWildcardHidesNoRewrite` in `internal/front`

**Cost** A job's first backup reads the sources of up to 16 other jobs, and is compared with one of them.
