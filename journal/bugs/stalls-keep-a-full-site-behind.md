# After its nodes had stalled, a full site did not take the snapshot that would make room

**Found by:** A search for the cause of two tests that failed now and then under load.

**Showed as:** `TestAFullSiteTakesTheSnapshotThatLetsAPolicyMakeRoom` passed 48 of 48 runs on two crowded cores. With the small site's nodes paused in turn for up to three seconds, the same nights took up to 75 s, and in about one run of eight the third never arrived. The site held up to 11 MB twice.

**Cause:** A node that stalls writes its open pack when it wakes, after another has fetched the same segments. The duplicates take the room that the replacement needs. Then:

1. A replacement that had once found no room counted as a debt against itself, and from then on had to leave half of the kept room.
2. Collection waited 30 s for the pin of the leader that had stalled.
3. A site that takes no copies, but has room for a pack, collected only when a snapshot was freed, or every six hours. None is freed until the replacement is there. And each of its collections dropped what interrupted backups had stored, so they could not resume.
4. A pack that is partly duplicates must be copied, and the test's site has a reserve of only 4 MiB.

I first took the third for the test's cause, but its site is too small for that.

**Fix:** A replacement takes over its own earlier loan. A full site ends the pins of earlier leaders. One that takes no copies collects after any change, with the usual rest, and spares interrupted work unless a snapshot has been freed. Sparing no longer covers packs whose only garbage is duplicates.

The fourth stopped one of 20 runs with pauses. It took a `capacity` below 160 MiB, and has [a fix of its own](pack-outgrows-the-reserve.md).

**Test:** `TestAReplacementThatWasInterruptedDoesNotWaitForItsOwnRoom` and `TestAFullSiteEndsThePinOfAnEarlierLeader` in `internal/mesh/replicate`, and `TestASiteThatTakesNoCopiesDropsDuplicatesUnaskedAndSparesAnInterruptedBackup` in `internal/snapshots/collect`.

**Cost:** Such a site may spend a tenth of its time collecting. The collection that follows a freed snapshot still drops interrupted work, since it can't tell that from the snapshot's garbage.

**The other test.** `TestAFullSiteDoesNotFetchWhatItCannotKeep` failed 24 of 32 runs with sixteen at once on two cores under `-race`, always in its first upload, when nodes seemed down. The tests' uploads now wait that out, as a host does. The test had also come to show little: the site could not store the manifest, so it never asked for the data. It now has the manifest. Each new leader of a full site also downloaded a window of segments, to drop them. One now begins with a single segment (`TestTheNewLeaderOfAFullSiteDownloadsNoBacklog`).
