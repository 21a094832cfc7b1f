# A policy expires every good copy of a folder that is unreadable for a night and comes back encrypted

**Found by:** A model that wrote none of the code, testing recent changes to what a policy keeps.

**Kind:** loss

**Promise:** "Once files that compressed begin to give way to files that don't", a policy keeps the last snapshot from before (docs/retention.md).

**Showed as:** A folder with 15 of a job's 115 files is unreadable for one backup, and encrypted in the next. `--keep-last 3` expires all four good snapshots. Without the unreadable night it keeps the last, and so it does with 60 of 160 files. 308c68d loses them too.

**Cause:** `before` in `internal/front/past.go` stops at the partial snapshot and takes it for intact. It lacks the files, so `assessSpoiling` takes the encrypted ones for new.

**Fix:** The first backup that could displace a snapshot kept for unread files is compared with it (`assessReturned`). If it is ruined beside that one, it and its successors spare it while the pace holds, or while files of it are unreadable again. These spares are marked `returned` in the record and have four places of their own, so they crowd out no other. They set no flag.

**Test:** `TestTheLastCopyOfUnreadFilesStaysIfTheyComeBackRuined`.

**Cost:** Up to four more snapshots for a job, each compared with every backup while it is spared. Edited photos look ruined too, so a host with those and with locked files may keep all four. A fifth displaces the older one with least at stake. A snapshot that a full list of eight unread ones had no room to name is not compared. With this fix and [the next](moved-unreadable-folder-loses-its-trail.md), 24 random jobs full of locks, moves and encryption kept 395 snapshots after 45 nights, where they had kept 312. With locks alone they kept 241, as before.

**Wrong guesses:** Having `before` go on past partial snapshots was considered and not tried: it changes which snapshots are in doubt, and those are guarded less. The first version lost the copy if the folder became unreadable a second time.
