# Tests that changed with the fixes, judged by someone else

A model that wrote none of the code read each change since 81cd221, and asked whether the test is as strict as before.

| Test | Change | Verdict |
|---|---|---|
| `TestANewcomerThatIsCutOffIsNotAllSites` | The added site must say that it is rebuilding, where it had to get healthy | Right: being healthy while empty was the bug. The demand for exit 4 is unchanged, and `site is-new` must now be refused. |
| `TestAnInterruptionCountsForAWhileAndNoLonger` | Moved out of `TestSchedule`, since interruptions are now in the log | As strict: the same four moments, and an operator's collection besides. `TestABackupTooBriefForTheLeaderToSeeIsSpared` covers the way from a pin to its trace. |
| `TestSitesWithDifferentDamageMendEachOther` | It sets up again if the harm has missed a site, or hit one file at all three | **Was weaker.** It had stopped demanding that each site hides the snapshot, so "lists it again" could be true all along. It demands that again, of every site whose `check` finds damage. Setting up again is sound, because it never repeats the mending. |
| `TestNamesThatAreFarApartFindEachOther` | The table need not be empty at the end, only within its bound | Right: a bind mount gives a file more names than links, so none may be dropped. The bound and the removal of the files are still checked. |
| `TestFiles` (internal/glob) | `./a2` keeps its `./`, and the case with braces went | The first is what the shell does. The second **was weaker**: braces moved to `Expand`, and the case with a wildcard inside them was dropped. It is back, through both functions. |
| `TestConsoleAccess` | Browsing a file gives 400, not 404 | Right: the file exists, and the page now says in which folder. One exact status is still demanded. |
| `TestReportAndMetrics` | The dead link's backlog must read `unknown` | Stricter. |
| `TestFindings`, `TestEveryHeadAndEveryJobIsJudged` | One of two heads now comes from another site | Right: the manual calls only backups made apart siblings. The findings demanded are the same, and `TestOnlyBackupsThatWereMadeApartAreSiblings` has the other case. |
| `TestImportedHistoryIsKeptByItsDates` | The imports arrive before the last night, not after it | Right: an import no longer gives way to a backup that was never compared with it. `TestAnImportGivesWayToNoBackupThatCameBeforeIt` has the old order, with the new answer. |
| `TestJobsOfOldRecordsAreReadFromTheirManifests` | "One with something left out" has the same files each night | Right: the old input was two lists, and expected the loss of one. It is still there as "two lists of a few folders", which must keep both. |
| `TestLaterVersionsAreStable` | The ID of version 3 changed with a new field | Right only because version 3 is unreleased. The IDs of versions 1 and 2 did not change. After the release this one must not either. |
| "spring-cleaning" in `TestWhatEachNightIsTakenFor` | Unproven for two nights, not one | As strict: the match is exact, and the doubt still ends. It costs one more night of keeping, and is what lets the "paused" cases be caught. |
| `host/patterns.sh` | `r*` became `r[^a-z]*` | As strict: it excludes the same two files, and no longer a temporary folder above them. |
| `TestASeedDiskFromBeforeAnUpgradeIsImported` | It waits until the site serves before it imports | As strict: the other site is still down, and the same bytes are demanded. |
| `enlarge` in test/e2e | A listing did not read the file of 1 GiB | **Was weaker**: any bytes of that length passed. A listing now reads all that the file system does not report as a hole, and sums up whatever is not zero. |
| Mutation `bad-sector` | It made `IsDiskFault` false everywhere | **Was broader**, so a seed could find it by harm to the log or to a disk's health. It now changes only the two cases in `readAt`, as it did before. |
| Mutation `no-spare` | It also takes out the gate's second look | **Was broader**: the second look then passed unreadable packs too. Now both edits pass only a readable pack without a spare. Both are needed, since each check covers for the other. Taken out alone, the first fails `TestAChunkIsDurableOnlyWhileItHasASpare`, and the second `TestNodesThatFailTheReviewAreNoSpare`. |
