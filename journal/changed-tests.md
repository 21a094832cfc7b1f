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
| The seed tests' `--backlog` | Two tests pass it, since an export for a site that is out of contact now writes everything | As strict: the same bounds hold for the same bytes, and `TestAnExportForASiteThatIsOutOfContactLeavesNothingOut` has the new default. No test has disks that fill up between the backlog and the rest. |
| The scheduler's harness | It marks every snapshot `Ahead`, where it chose the newest itself | Stricter: the scheduler must now find the newest, and no test's bound changed. |
| `TestAfterAnyHistoryEverySnapshotArrivesAndNothingIsLeft` | It plays plans, errands, jobs and `Promote` | **Was weaker.** A sixth event was added to a choice of five, so `Recheck` was never played. The choice now follows the length of the list. |
| `FuzzPlan` | It decodes one body, not several parts | As strict: a page now has at most one body. Two of its seeds are accepted and read back, and three are refused. |
| `TestASiteWhoseDisksAreFullStopsFetching` | It waited until the site had heard of the large snapshot, not until that was queued | **Was weaker**: half a second later, a site that wrongly fetches might not have begun. The site now has the manifest, and the test waits for a whole round of it. |
| `TestAnImportGivesWayToNoBackupThatCameBeforeIt` | What the backup was compared with decides, not when the imports arrived | Stricter: nine exact answers for three. The import goes in no case in which it was not compared. |
| `TestFileReadRightAfterAnEditIsNotTrusted` | It sets the time of the reading | Stricter: it never skips, and also demands that a later reading is trusted. |
| `TestLargeListingIsSortedThroughDiskOrMemory` | Room is counted in bytes | As strict: the same three cases, and a fourth in which the room runs out midway. |
| `TestOpenFoldersHoldNoLongTargets` | Its limit went from 50 to 100 MB | **Was weaker.** The code holds 17 MB, and 92 to 96 if new entries keep their targets, which passed. The limit is now 80, the sum of the budgets. Old entries that keep theirs give 49 MB, which passed either limit. `TestAWaitingEntryHoldsNoLongTarget` fails for both. |
| `TestAFullSiteDoesNotFetchWhatItCannotKeep` | It counts one leader's bytes, and allows a megabyte for each `fullPause` | Right: the site tries one segment after each pause, so the fixed limit depended on the machine's speed. It is the same 3 MiB for the first 15 s, and the manifest is there beforehand. |
| `meshtest.Upload` | It tries again after `Unavailable` or `Busy` | Right: it only sets tests up, and a host tries again too. Any other error fails at once. The store's own tests do not use it. |
| `TestSchedule` | A site with no room collects after a change and its usual rest, not after six hours | Right: the wait was the bug. The time is still exact, and a new case demands no collection without a change. What counts as a backlog has since moved to a test of real sites, in `schedule_test.go`. |
| `TestAReplacementFreesAtLeastWhatItBrings` | "Files that are only added" gives a replacement in doubt, where it gave none | As strict together with `TestAReplacementInDoubtIsTakenOnlyIfTheManifestsShowAGain`, in which such a snapshot is not fetched. The bytes to be proven are exact. |
| `TestAFullSiteReadsAFileListAndStoresNone` | It reads the list at the other site, where it had to store it | **Was weaker.** It no longer called `FetchManifest`, which collection still does at a full site. That must now fail, and store nothing. |
| `TestAFullSiteReadsTheManifestsThatItLacks` | Renamed | The body is the same. |
| `mayBeBound` in the catalog's model | An added site might be bound by a release of any snapshot | **Was weaker**, the more so since `Barred` asks the code under test. Some site must now have released that snapshot. |
| [Excuses](excuses.md) 4 and 7 | After all sites were wiped beside a newcomer, collection could wait and a policy could leave nothing | **Were too wide** once that bug was fixed, since they passed its own history. Excuse 4 went, and 7 demands one snapshot. |
| Excuse 9 | The drill forgets a lost snapshot whose `undelete` or `hold` said that no site has it | Right: it must have been forgotten before, and the operator was told. The drill takes the sites' word that it is whole nowhere. |
| Excuse 19, for seed 100214 | A rollback to disks from during a backup explains a second snapshot | Sound, but **a little wide**: it also passed two that were both restored before the rollback. It no longer does. |
| `TestWhoMayFoundAnEpoch` | Twelve new cases | Stricter: every old case is still there. |
| `TestLaterVersionsAreStable`, again | Version 3 gained `Passed` | Right for the same reason as above. |
| `TestTheOldMachinesOfARebuiltSiteHandOverAndStandDown`, `TestAnExpiryEndsThoughNoLinkLeadsToWhatIsKept`, `TestSmallLossesToNoiseAddUp`, `BenchmarkFleet`, and tests of the front, the kit, gossip, the report and the planner | Shared set-up, new cases or new signatures | As strict: no demand changed. |
| `host/choosing-gaps.sh` | Two datasets with the same patterns get no warning after a file is added, where it was after a rename | **Weaker in one way,** a second reader found. A rename now gets a warning, since a snapshot does not record its patterns and so can't tell it from an exclusion. The choice of the newer snapshot is still demanded, and a deletion that keeps the folder's time has a case of its own. |
| `TestSmallWritesSharePacks` | The disks hang while the writes are begun, since on a busy machine they did not overlap | Stricter: 10 packs at most, where 100 passed. A first version called `Submit`, and a second reader found that it no longer covered `Write`. |
| `TestALinkLeavesANodeThatIsCutOffFromItsSite` | It waits until the surviving node holds the other site's records. A node without a leader can't take one, and its site then shows as down, which is safe. A first guess, that the node lagged behind its leader, did not end the failures | As strict, by a second reader, who found the cause. No demand or limit changed. |

## For release 0.4

Another model that wrote none of the code read the removed and altered lines of tests from 6a8380d8 to c506be25, and `.ci/` against 0.3. It ran none of them.

| Test | Change | Verdict |
|---|---|---|
| `host/file-that-keeps-moving-is-missed` | Replaced by `busy-queue.sh` | **Weaker, as the promise is.** The script demanded every file or exit 3. The test lets a snapshot lack files with exit 0 if it is `busy`, and demands that a whole one stays. It makes 3 such backups, not 20. |
| `TestWorkFollowsTheChange` | The slack on counts went from 8 to 16 | **Weaker**, to allow for a host that finds its line slow. Four of the detector's counts were exempt already. The test is new in 0.4. |
| "logs-are-packed-with-xz" | It now keeps a snapshot | Still exact, but it accepts a cost: that is the price of keeping one before an attack that looks alike. |
| `record/usage-misses-freed-backup` | Replaced by `TestANewLeaderCountsAFreedSnapshotUntilItIsADayOld` | **Narrower**: it commits behind the meter's back, and restarts no site. The bytes are exact. |
| `storage/backup-confirmed-on-silent-rot` | Replaced by `TestABackupIsNotConfirmedOnSilentRotInTwoCopies` | Stricter in that a refusal no longer passes. **Narrower** in that the rot comes through a hard link, not from below ext4 on a `--disk`. |
| Mutation `last-verdict-wins` | Replaced by `unshared-verdict` | **Left out**, since the simulated sites seldom disagree. The catalog's own simulation has them disagree, and demands equal verdicts. |
| S3's `StartAfter` | It starts inside a common prefix | **Narrower in one way**: it no longer shows that the key itself is left out. |
| `TestStoreErrorsMakeClientsRetryOrStop` | It sends 4 bytes, not 8 MiB | **Narrower in one way**: the large body moved to a test of its own, but only for a missing bucket. |
| `TestOneHugeChunkIsStreamed`, `TestXMLIsBounded` | Live heap under 8 MiB, for allocations under 32; two inputs for one | As strict about what is held in memory. |
| Six of the catalog's tests | Moved to its parts | The same demands, but no longer under the model's checks of each step and of healing. |
| `TestPeersCarryANightOnLoopback` | A night's stored bytes may be negative | Right: it now expires snapshots, and the bytes held must be positive. |
| The simulation's world `damage`, `TestTheFloorHoldsForAnyLineage` | One more fault; two draws in another order | Their seeds take other paths. No check changed. |
| `long-lists.sh`, `late_test.go`, the tests of damage and of patches on rot | They count only their own host, wait for all records, or cut a site off in place of a cap | As strict, or with more cases. |
| `storage/edits-on-rot-wait-for-lost-node`, `host/import-restic-misplaces-top-folder` | Replaced by tests of real processes | As strict. The lost node stays down, and a refusal no longer passes. |
| `--delete` on look-alike disks, wiped sites, old machines, `site lost`, rotation in the sweep, the checker's `NodesDown` | Exact exit codes, more sites asked, a sleep and an excuse gone | Stricter. |
| `.ci/` | Steps run side by side | No step, package, seed or planted bug is gone, and `may-skip` is the same. Known issues can now fail it. **Narrower in one way**: packages on virtual time have one thread under the race detector, so it sees fewer orders of events. |

## The simulation and `test/scale`, after release 0.4

A model that wrote none of these changes read them from d8103728 on, and tightened them. Nobody else has read what it changed.

| Test | Change | Verdict |
|---|---|---|
| The invariant on releases | A site may release a seal if it offers a cover | Right, since seals have no trash and no policy. **A little wide**: it took a seal's writes from its record, as the sites do, and a record that did not decode had none. It now compares the whole vectors in the two trees. |
| `Lacking`, while a site's transfers hang | A listed cover stands for a seal | Right, since covered seals are never fetched. **Was weaker** in that a site could list the cover and never show it. The tree that clients see must now have the writes. |
| The bucket's checker, for seed 24 | In a world that could roll back or destroy a site, the bucket might be missing everywhere, and no history or order was checked | **Was far too wide**: the fault did not even have to strike. A wipe now excuses only the keys and chains that its own site had begun, and that site's going back. The bucket may vanish only if all sites were destroyed before any was healthy again, and no PUT was confirmed afterwards. Still excused are a wiped site's earlier writes that had reached another; only the invariants judge those. |
| `TestLife`, for `TestScale` | It listed 2 hosts in place of 24, and passed extra snapshots | **Was weaker.** Every site must now list exactly what the policy keeps of 24 hosts. A policy that keeps one more fails it. The site's total is still not compared, since the machines' notes count in it. |
| The same | Neither test demanded that anything is freed | Half of the garbage must now be gone by the end; about three quarters is. A run that expires nothing fails it. |
| The same | Its comparison of restores had never failed | Sound: one flipped bit fails it. |
| The same | "Each night has new chunks" read the nodes' counters | **The test was wrong**: a killed node loses its last seconds of them. The hosts now count what the site confirms, against the same limit. A node could also stop for the next night before its neighbour had been read, and the run then hung. |
| `.ci/steps` | The world `buckets` ran with one and two sites only | **Was weaker**, and hid [a bug](bugs/hung-site-holds-up-history.md). It runs seeds 1 to 16 at all sizes again. |
| `TestProfilesNameOnlyWhatExistsAndLeaveNothingOut` | It knows the activities of buckets | Right: they exist. |
