# A rollback loses older backups if the first nodes are short of room and the added ones start late

**Found by:** A model that wrote none of the code, testing the gaps that earlier fixes left.

**Kind:** lost data

**Promise:** If most voters go back to old copies, the site loses only the later backups (docs/promises.md).

**Showed as:** A site of three takes a backup, and its data folders are copied. It grows to six. The three go back to the copies, and start while other files fill their disks. Ten seconds later those files are deleted and the added nodes start. The backup stays hidden, and `status` says that no site has the whole of it. In a longer run the three had no shards left after 40 s. With room on the disks it restores.

**Cause:** `sorting.shelve` in `internal/site/store/strays.go` releases the strays of a cramped node, to make room for what the site must fetch. It does so even if there is no site to fetch from.

**Fix:** It releases them only if `Store.CanRefetch` holds: all damage has been audited, and each snapshot that it hid is past undeleting, or is listed by another site that has just answered. The catalog alone would not do, since it was rolled back too.

**Test:** `TestStraysThatAreTooFewWaitForMoreAndHoldNothingUp/full`, `TestWhatOnlyOneSiteHadIsIrreplaceableUntilItIsForgotten` and `TestASiteCanRefetchOnlyFromOneThatAnswers`. On real processes the backup restores, and a full site that forgets it gets all its room back.

**Cost:** Nobody knows which snapshot a stray belongs to. So one snapshot that no site has keeps all of them, and a full site may lack the room to fetch the other snapshots until that one is forgotten and has left the trash.

**Rejected:** Releasing them on `disk accept-loss`. That speaks of the disks that the site misses, and not of nodes that it does not know.

**Later:** `TestWhatOnlyOneSiteHadIsIrreplaceableUntilItIsForgotten` failed once under the race detector. `CanRefetch` read the node's own state, and a follower that lags knows of no loss. It now catches up first. The test is unchanged.
