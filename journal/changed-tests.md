# A second reading of changed tests

Several checks were changed together with the code that they judge. A model that wrote none of the code read each change since d8103728, and asked whether it is as strict about its promise as before.
The verdicts come from reading, except where a run is named.

## Tightened

| Check | What was weak | Now |
|---|---|---|
| `s3load`, wiped sites | A wipe excused a folder's whole history, so a stale read long before it passed. | The history is checked as it stood when the wipe began. |
| `s3load`, destroyed sites | Only the last site decided whether the bucket was gone, so an empty bucket at an earlier one passed. | All sites must agree on that. |
| `TestWhatIsSparedIsWithinTheLimit` | It read its limit from the code, so it followed from 4% to 15% unchanged. Nothing named the 4% of a site that is short of room. | It has both figures of the manual. It failed when the code was given 20%. |
| `TestALostManifestNodeStopsTheMark` | It looked at one chunk in place of ten. | All ten must be durable. |
| `effort_test.go` | The test that a new night forgets the links' rates was deleted, although that rule stayed. | It is back. The other tests follow the new rule. |

## Left as they are

| Check | Verdict |
|---|---|
| The seal invariants | Stricter. A cover is judged by whole vectors, no seal covers itself, and the other site must show a seal's writes to its clients. |
| The oracle's merged locks | As strict. It expects the earliest start, which can only lengthen a lock. It restates the code's rule, so it is no independent proof of that rule. |
| `TestLife` | Stricter than before: exact listings, and half the garbage freed. It is no test of the 15%. |
| `TestSchedule` | It still demands exact times, for a new rule. The case "catching up" went, since such a site now begins a collection, which says that it must catch up. |
| `TestLostSnapshotsAreNoBacklog` | Stricter. It asks `gc`, and no longer an inner flag. |
| The full filter | As strict, with the same bounds and 131,072 names in place of 100,000. |
| `TestWorkFollowsTheChange` | Stricter. Four exemptions are gone, the detector is always cold, and a move is counted too. Only that new case has twice the slack in bytes. |
| The gate's test of reuse | As strict. It now asks for its proof as a host's commit does, and keeps its limits. |

## Promises that became weaker

The product keeps more garbage: 15% where it kept 4%. [That was a choice](steady-collection.md). The tests above check the 4% in the chooser only, and not that a full site picks it.

A host can test for another host's data. It saves three small files and reads them back. They came in the order 1, 0, 2 if another host had saved the second, and otherwise 0, 1, 2, in three runs of each (`record/reads-show-what-the-site-had`).
My first guess was that the number of blocks would differ, but it was one either way. Sorting the reply would hide only this case: a block that is wanted whole goes as it was stored, so a host could upload its guess in an odd encoding and see which comes back.
Closing that means encoding every block anew for every restore, which costs the nodes' processors or the network's bytes. I did not build or time that. The security page now states the limit.

The keys of objects pass through the Raft log, which is not encrypted. After one PUT, `grep` found the key in `consensus/`, and the object's bytes nowhere. The security page says so too.

## Locks, archives and the state on the disks

Another such model read the changes since 7736eb4b.

| Check | Verdict |
|---|---|
| `TestPassed`, removed with the rule that it tested | As strict. Jumps, restarts and slow clocks are tested on sites, by `TestLockEndsByClockAndRunningTime` and `TestASlowClockShortensNoLock`. |
| `TestFastClockCannotEndALock`, and the oracle's merged locks | As strict, for the new rule. |
| The checker's `forget` | It may fail only while the snapshot may be locked, and a locked one must stay listed. The drill's last `forget` waits out locks, and no other error. |
| The tests of seed disks | Only names changed. |
| The checker's "one backup makes one snapshot" | Weaker, as the product is. A backup that overlaps the loss of all its site's data folders may be listed twice. Nothing confirmed or listed may go, which planted bugs show. |
| The drill's count of what an emptied site keeps | As strict about shards. A copy of the state is excused up to the size of `consensus/`. That folder has the log too, so one copy that was never deleted could pass. |
| Two tests that first delete the copies of the state | As strict about what they test, which is now only reached without copies. `test/disks` has the case with them. |

## Buckets and the port, after 7736eb4b

| Test | Verdict |
|---|---|
| `TestCollectionNamesALostUpload` | As strict. Collection now reports the upload in place of failing, and the test also demands that it frees nothing. |
| `TestVersionOneIsRefusedAndRefuses` | As strict for HTTP/1, which is all that the port still speaks. |
| `TestOtherSitesShowOnlyStatesThatTheWriterMade` | As strict about each state that it sees. It allows the writer more time. |

That reader changed three checks, which [another has read](#the-readers-own-changes-and-those-of-restores-and-spindles):

- The rolling upgrade's [S3 client](rolling-upgrades.md#what-a-review-found) may repeat a request in two cases, and avoids a program that is to be refused. A second client makes the test stricter.
- The check of [a bucket that went with all its sites](bucket-drill.md#a-bucket-that-went-with-all-its-sites).
- The script for a lost list of keys expected the bucket to go on unasked. Its replacement demands errors until an operator has accepted the loss.

## Changes that have had no second reader

- `TestABucketThatIsAlwaysMergingShedsItsRemovedObjects` wrote before each site's first seal, and got a 503 in 11 of 66 runs. It also sampled the hidden folder at one moment, which failed 2 of 55.
  It now waits for the seals, and demands that the folder shrinks eight times. That passed 88 of 88 runs, and failed 6 of 6 with the fix removed. Three times was too few: two of three broken runs passed.
- `TestDataFoldersThatWereOnlyAwayCanReturn` demanded a rollback that lost whatever was saved meanwhile. Its successor demands a refusal, and then both backups. The test that a lost snapshot can be forgotten despite its lock now demands the opposite. Both [have been read since](#a-reading-of-the-latest-changes).
- `TestASlowWriterCannotRecordShardsThatWereReaped` missed a window of 300 ms on a busy machine, and now runs on virtual time.
- Two tests of the links' effort start a minute into the work, and a new one covers its first seconds.

## A second reading of the last changes before 7736eb4b

| Test | Verdict |
|---|---|
| `TestABucketThatIsAlwaysMergingShedsItsRemovedObjects` | **Weaker in one way.** It demands that the folder shrinks eight times, and no longer bounds its size, so one that sheds too little would pass. Waiting for the first seals is right. |
| `TestASlowWriterCannotRecordShardsThatWereReaped` | As strict. Only its clock changed. |
| The two tests of the links' effort | As strict. Their demands are the same, and the new test is exact about the first four seconds. |

That reader changed three tests, which [another has read](#a-reading-of-the-latest-changes):

- `TestOtherSitesShowOnlyStatesThatTheWriterMade` gave the writer's 160 requests and the other site two minutes together, and so failed 6 of 6 runs beside eight other tests on one core. Each of the writer's rounds now has that long, and the other site from the last write on. Under such load the writer took 250 s, and the other site one more.
- `TestWhatWasKeptForAFlawStaysWhenAMeshIsUpgraded` waits for the old release's verdicts, since it would take a pending one for a flaw. That comes from reading. On the same crowded core it ran into its limit of six minutes.
- `TestTheBookReadsOnlyTheAccountsThatAreOpenOrHaveChanged` uses attempts that were told, since the others now leave the book. Its demands are the same.

`TestCrowd` is unchanged. With ten meshes on one core its nodes kept losing their leader, and in 1 of 8 runs one host of 200 gave up. With nine or fewer it passed 15 of 15.

## Tests of failed backups, estimates and downloads

| Test | Verdict |
|---|---|
| `TestASiteThatTakesNoCopiesDownloadsNoneAndGivesNoEstimate` | As strict. It lost only the links' `eta_s`, which no longer exists, and which no release's manual or metrics named. |
| `TestETAsAllowForTheSitesCap` | It makes the same demand of the site's estimate. Both sides of that now come from one estimator, so it would miss a wrong size. `TestEstimatesAreWithinAThirdOfTheEnd/cap` compares with the real end. |
| `TestTheEstimateCountsOnlyLinksWhoseSitesHaveTheData` | As strict. It only moved. |
| `TestConsoleAccess` | It no longer expects a folder's download to be refused, which is the feature. `test/monitoring` unpacks one. |

That reader changed one test, which [another has read](#the-readers-own-changes-and-those-of-restores-and-spindles): `TestWhatOperatorsSee/failures` ended each failure with a backup of other paths, which was the bug. It now uses the failed job's paths.

## A reading of the latest changes

The reader wrote neither these tests nor the code that they judge.

| Test | Verdict |
|---|---|
| `TestOtherSitesShowOnlyStatesThatTheWriterMade` | As strict about states. It still lists the other site throughout, and checks each listing. It no longer bounds the writer's total time, which was no promise. |
| `TestWhatWasKeptForAFlawStaysWhenAMeshIsUpgraded` | As strict. A pending verdict is no flaw. c806e23a has none, so the wait matters only for later programs. It does nothing for the run that met its limit of six minutes. |
| `TestTheBookReadsOnlyTheAccountsThatAreOpenOrHaveChanged` | As strict, with the same ten reads. `TestSavedBackupsLeaveTheLogAndStillCount` covers the attempts that were not told, also once they are freed. |
| `TestDataFoldersThatWereOnlyAwayRollNothingBack` | Stricter, and the reversal is right. The old test saved nothing meanwhile, so it could not see the loss. The check that no shards are claimed one by one stays. |
| `TestALockBindsWhereNoSiteHasTheSnapshot` | Stricter about locks, at both sites. Another test still has a locked snapshot stay in the trash. The price is the known issue `storage/lost-locked-snapshot-keeps-garbage`. Its comment still gave the old rule's reason. |

That reader added demands to two tests, and removed none:

- `TestABucketThatIsAlwaysMergingShedsItsRemovedObjects` also waits, while the writes go on, until the folder has at most a quarter of 60 or more writes. It passed 20 of 20 runs.
  With code that sheds only every second object it failed 2 of 2, although the folder shrank 16 and 17 times, which was enough before.
  A bound at every moment would fail by chance: in sound runs the folder grew for up to 14 s, to 40 objects, and shrank a little on the way.
- `TestFiguresThatNodesKeepUpToDateEqualAFreshCount` has a case that scrapes a lone site's metrics during each backup, since a report waits for the verdicts. It passed 8 of 8 runs, and failed its one run with the figures deaf to verdicts.

## A second reading of the core's changes after 7736eb4b

| Test | Verdict |
|---|---|
| `TestAHostBacksUpWhileItsLastSnapshotIsAway` | Stricter. It kills four nodes, and now waits until `status` says that packs are unreadable. |
| `TestAnIndexThatIsBehindMovesPastPacksWhoseNodesAreDown` | As strict, with four nodes. It failed when the index no longer moved past. |
| `TestTheSiteRegainsTwoSparesWithoutANodeThatStaysAway` | As strict. Its last step would now pass without a rebuild, but it demands that no pack names the absent node. |
| `TestThreeOfTwelveNodesDown…` | Stricter. It kills the three voters that hold the most. |
| The mutation `no-spare` | Its third edit is needed, or the gate repairs first. The 18th unused seed of `storage` found it, and none of 31 mixed seeds. |
| The mutation `all-newcomers` | It removes the same safeguard. The first unused seed found it. |
| The test of a lost upload | **Its new name claimed too much.** It passed when collection kept nothing for the upload, so it is now `TestCollectionNamesALostUpload`. `TestALostListOfAnUploadKeepsOnlyThePacksOfItsHost` did fail. |
| The drill's count of state files | As strict for shards. The copies' bound is loose, since `consensus/` includes its write-ahead log. |
| `test/compat`, for `TestMessagesOnlyGrow` | Stricter. It adds calls between nodes, commands and stored values, and finds ten planted breaches. |
| The scripts of four voters and of a full site's moves | As strict on virtual time, and each test failed without its fix. Neither case runs on real processes any more. |
| meshtest's call of `Detector.Committed` | **It hid two things:** the front's own call, and the node that stands in after five seconds. Each has a test now, which fails without it. |
| `TestTheFormatIsStable` | **It left the third parity shard out.** That is pinned now. |
| `TestVersionOneIsRefusedAndRefuses` | Weaker. It no longer checks what a site of protocol 1 is told over HTTP/2. |
| The simulation's check of drops | Stricter. It excuses no pending snapshot. |

## The readers' own changes, and those of restores and spindles

The reader wrote neither these tests nor the code that they judge. It added demands to them, and removed none.

| Test | Verdict |
|---|---|
| The rolling upgrade's S3 client | **Weaker than it said.** Its four seconds of silence included the failed request's own time, so it repeated a request that a node had taken, held and dropped. It now repeats none that it sent within two seconds of the last. Its other two exceptions are narrow, and outside what the runbook promises. |
| The check of a bucket that went with all its sites | Stricter where the site was not wiped again: any answer but 404 fails, and not only a confirmed PUT. Where it was, the check now accepts 404s, but only from the destruction on, and only if the bucket is gone in the end. |
| `TestABucketGoesOnOnceAnOperatorAcceptsTheLossOfItsKeys` | **It left out the script's case,** a mesh of one site. It now has both. Waiting for an operator is right, since a missing key would be a wrong answer. |
| `TestWhatOperatorsSee/failures` | As strict. Every failure must still end at both sites, and the next case demands that other paths end none. |
| `TestUpkeepGetsWhatOtherReadersLeaveOfASpindle` | Its ranges moved with the policy, and became narrower. **But their raised upper ends were all that guarded the reader.** It now also demands that the reader waits for at most one operation on average. The moderate one has 0.183 of the time, of at most 0.2. |
| `TestASmallRestoreSurvivesAPowerCutAndFlushesOnlyIfItMust` | **Its case of folders no longer checked that they survive.** It had demanded a flush, and the comparison overlooks empty folders. It now looks for each. The four new cases are stricter. |
| `TestAPowerCutLeavesEachFileOldOrNew` | Stricter. It makes the same demands of both ways to sync. |

No test of `collect` has the 16,384 packs that fill a page of tallies. The package also passes with pages of 3 packs and readings of 7. `LastDependents` had no test of its own, and is now compared with `LastDependent` after any order of commands.

That reader changed one check, which has had no other. The drill's `failed` took any finding of a dataset for the planted failure. In seed 3 a full site refused the dataset's other job, which was rightly shown, and rightly ended by that job's success.
The checker objected, although the planted failure came only later. A report now proves nothing of the planted failure while such a backup's job has yet to succeed at that site.

## The three checks that were left weaker

| Check | Now |
|---|---|
| A second snapshot under `lose-flash` | It was excused until the site had healed. The backup must now have been under way when the nodes died, in a mesh with another site to bring the first record back. |
| Copies of the state | A node of an emptied site may have only one. The bound on that one's size stays loose, since the state's own size can't be seen from outside. |
| `TestVersionOneIsRefusedAndRefuses` | A caller that offers only HTTP/2 must fail its handshake. By its code, release 0.1 takes that for a node that is down. |

The simulation's `late-reliance` had come to hold nothing up, since the file that it named was merged into another. It finds its mutation again.

## Restore points without a spare

**[Since fixed](bugs/point-confirmed-without-disks.md).** Seeds 2, 3 and 12 of the first 14 of `--world bucket-loss` fail, and an earlier run had two failures. In each, a site lists a new restore point during `absent-disks`. In seeds 2 and 3 a pack of the point is left on one of three nodes, and in seed 12 on none.

**The system is wrong, and the invariant stays.** `Buckets.CommitPoint` demands only that the site lists the seal, which passed the gate when it was made. A point adds no data, so nothing is lost by it. But it is a new listing, and `bucket points --make` confirms one by the same command, so the first two promises apply.
An excuse for points in the invariant would hide that. The fix, which is not built, is for `makePoint` and the periodic points to present a claim of the gate, as seals do. Until then the world stays out of CI.

None of the first 14 seeds noticed when the check for absent disks was taken out of `accept-loss`, so that world is no proof of it.

## A second reading of the changes after d84055d7

The reader wrote neither these tests nor the code that they judge. It read a word diff of the lines that lost or changed a word, most of which only follow a renaming. It planted no bugs, and did not read new tests.

| Test | Verdict |
|---|---|
| `TestCallersShareRoundsAndEachGetsThreeCopies` | **Its total is twice as loose.** It bounds the syncs of each of six nodes, where it bounded their sum at three nodes' worth. It is stricter for each disk, and a round now follows the last at once, which a new test demands. |
| `TestShardsShareARunUntilItIsFullOrWritten` | Removed with the type that it tested. `TestRepairedShardsShareASyncWhileTheSpindleHasOtherWork` and a test of slices cover the behaviour. |
| `TestTheBookReadsOnlyTheAccountsThatAreOpenOrHaveChanged` | Stricter, as `…ThatHaveChanged`. It allows the same ten reads beside many running backups. |
| `TestCacheFetchesOnceAndStaysWithinItsLimit` | As strict. Its counts are still exact, for a cache that drops whole replies. |
| The schedule's test of estimates | Stricter. It asks five times as often, and has lost its two seconds of slack. |
| `BenchmarkEstimates` | Stricter. It counts the last five seconds too. |
| Collection's test of a hung backup's reliance | Stricter. Other data must go even if the backup's node is down or has restarted. |
| The console's test of broken downloads | Stricter. The real `tar` must refuse them. |
| The checker's `mayRepeat`, and the drill's copies of the state | Stricter. The first excuses only some of what it did, and the second adds a demand. |
| `test/compat`'s `released.txt` | **Weaker.** Pinning it again dropped the call `/store/reliance` and the stored field `pin.Pin.Nodes`. c806e23a has both, and a release may not remove a field. The effect on a site of mixed releases was not tried in this reading. |
| The script `deleted-buckets-leave-their-seals` | Removed, although a deleted bucket keeps its last seal again. That is now by design, and the manual says so. |
| The mutations | Those that changed remove the same safeguards, in code that has moved. |

## Buckets

| Test | Verdict |
|---|---|
| `testCompletionRefusals` | As strict. A part may now be listed twice in a row, so the case of a wrong order is 1, 2, 1. A new case demands that the last ETag is the stored one. |
| `TestTheETagDoesNotDependOnHowABodyArrives` | It went with the batches that it tested. `testLargeDigests` checks the ETag and a wrong MD5, and now a wrong checksum too. |
| The tests of clearing a deleted bucket away | One went with the clearing, and `TestADeletedBucketIsFreedAndNoRollbackRevivesIt` takes its place. The one with a cut now waits for the deletion at both sites. |

## Loosened checks that were put back

These changes have had no second reader.

| Check | Now |
|---|---|
| The drill's time for a rebuild | A site with trash to fetch gets no more time. [Seed 430852 fails that](core-recording.md#with-the-first-limit-for-rebuilds-again). |
| The checker's `once` | Lost data folders [excuse no second snapshot](bugs/lost-data-folders-save-a-backup-twice.md). |
| `TestCallersShareRoundsAndEachGetsThreeCopies` | It [bounds the sum](bugs/crowd-keeps-disks-saving-the-state.md) again. |
| `TestABucketThatIsAlwaysMergingShedsItsRemovedObjects` | It [allows 35 of 90](bugs/hidden-folder-waits-for-a-merge.md) again. The most in 24 runs was 28. It still waits for the first seals. |
| `released.txt` | Nothing is owed. It equals the list that 18b3fb4c makes of itself. Release 0.3 speaks another protocol, so it never calls `/store/reliance`, and `TestAPinOfRelease03KeepsEveryPack` opens its stored field. |
| `TestVersionOneIsRefusedAndRefuses` | **Not put back.** Its lost case needs an HTTP/2 server only to word a refusal for sites of release 0.1. The test demands that their handshake fails. |

Two others changed:

- The checker accepts that `backup --wait-for all` fails because its snapshot is in the trash, if it says so and a forget of that snapshot or a policy for its host bears it out. Such a call used to hang, and was excused.
- `TestANodeRebuildsAMapOfItsShardsThatTurnsOutRotten` failed its set-up in 5 of 12 runs on a busy machine. In the three that I examined, the map had two files, and the rot fell in a block that opening reads. It now merges the files first, and demands the same.

## The later fixes of 0.5

Models that wrote none of these changes read them. All were as strict or stricter, except these:

| Test | What is looser |
|---|---|
| `TestALostManifestKeepsAllThatItMayNeedAndNoLaterBackup` | It lost its restart, and the bug's script was deleted although it still failed. The script is back. With the restart, all three cases still fail at 58d5ddc3. |
| `TestOneVersionOfAFolderThatIsSwappedDuringItsWalkIsWhole` | One case now expects exit 3, since a saved file that still exists is dropped. **Not put back:** exit 0 would hide that loss. It now also demands that the file is named. |
| `TestATreeThatChangesDuringItsBackupLosesAndExposesNothing` | It is stricter overall, but excuses some losses of rewritten files. Without that, seed 181 fails. [Put back](bugs/copy-of-a-missed-file-is-left-out.md). |
| The drill's last step | It unholds any lost restore point of a bucket, without checking that a clash holds it. `site lost` does not say which are clashes. |
| The script of a full site's lock | It demanded any small object. The tests in its place demand only restic's locks and indexes. |
| The audit log's test of full disks | A credential is now issued with no copy on the disks, by design. |

## After d16b6273

Models that wrote none of these changes read them, up to f7171685. These are looser:

| Test | What is looser |
|---|---|
| The step `races` | It skips the gate's cases on rot, but for a PUT's. The step `tests` runs them all. |
| `TestTheSecondLookKeeps…`, and three other tests of contested names | Several cases now expect exit 3 in place of a saved file. Five new ones went with a fix that was undone. |
| `TestADeletionIsHeardAfterThousandsOfFolders` | It no longer checked content. That is put back. |
| The tests of backups | They set the age of a scratch folder to zero, which is not the default. |
| `TestSourceThatHides…` | A case that was silent now expects exit 3. |
| The tests of admission | They demand no uploads at a rebuilt site, since that fix was undone. |
| `TestTheIndexGoesOnPastAPackThatIsAway`, and the test of overflow | Shards no longer overflow into the data folder, so the first has a disk more. |
| `TestALastCopyOutlastsASuccessor…` | It empties two successors first. |
| The drill's disk reader | After a forget it shook hands again, and so read through no older connection. It now reads through both. |
| The simulation's check of verdicts | It takes an empty list for a nil one. Seeds 31082 and 31137 differed in nothing else. |

## After f7171685

A model that wrote none of these changes read them. Those that are not listed only add cases or follow a renaming.

| Test | Verdict |
|---|---|
| `TestAPanicFreesItsLaneAndFailsItsJobs` | As strict. Its wait takes no virtual time, and a lane or a turn that the panic kept would still fail it. |
| `TestHistoryIsImportedAfterNewerBackupsInAnyOrder` | As strict. One `policy apply` must still expire exactly the same. [Its cause is now shown](bugs/import-test-raced-the-verdicts.md). |
| `TestASitesDisksGiveBackTheWritesThatItHadNotSealed` | Stricter. It demands exactly one seal with the tag. |
| The refusal in a container | **It had come to accept any "in use",** which includes "can't tell whether it is in use". It demands "in use by" again. |
| `TestWhatTheFloorAdds` | Looser by one snapshot for a weekly job, which is [the recorded cost of a fix](bugs/forgotten-newest-widens-the-floors-gap.md). |
| The test of an `after` script's signals | It types a real Ctrl-C, and demands that no signal stays ignored. **It lost its case of a hang-up,** which [ends the script again](bugs/ctrl-c-kills-the-after-script.md). |
| `TestTheSecondLookKeeps…` | Looser. One more case expects exit 3, and two expect a further omission without root. These are [the price of hearing reads](reads-before-deletions.md). |
| `TestWhateverBecomesOfASavedFile…` | **It lost a file that is copied, renamed and deleted,** which [now counts as gone](bugs/hearing-of-reads-lost-files-and-raised-alarms.md). It can't be put back while a `zgrep` before a rotation must exit 0. |
| `TestLogsThatAreCompressedADayLate…` | Looser. It now waits a second, since without birth times a rotation in a backup's first second may raise the alarm. |
| `TestSpecialFilesAndNewFoldersSurviveAPowerCut` | As strict. Only its new case may flush the whole file system. |

## After e7d5c6bb

A model that wrote none of these changes read them, including the last reader's own. It agrees with the verdicts above. Those that are not listed only add cases or follow a renaming.

| Test | Verdict |
|---|---|
| `TestWhatTheFloorAdds` | **Looser in two ways.** A weekly job does reach 10, so 9 can't be put back. The limit for a young one had followed from 10 to 11 without need, and is 10 again. |
| `TestBackupsThatAreEachForgottenLeaveOneAWeek` | As strict. Its list is still exact, and has gained only the newest night. |
| `TestTheSecondLookKeeps…` | Looser about false alarms in three cases, which can't be put back without the product. Each is a known issue with a script. The counts are exact, and the contents that must be saved are the same. |
| `TestOnlyAFileThatWasRead…` | **It had lost the log that is rotated and deleted unread.** That is back. |
| `TestLogsThatAreCompressedADayLate…` | **It also waited on a disk that has birth times.** There it no longer does. |
| The three checks that were put back | Stricter. |
| `TestConformance` | As strict, but it [could still fail by chance](bugs/conformance-test-wrote-at-a-node-that-lagged.md). |
| The wait for S3's handlers | As strict. Whatever a handler keeps after its end still counts. |
| The disks of three floods | As strict. Each backup still hears its own flood. |
| The script of lost packs | As strict. Its set-up no longer demands that `check` fails, but the snapshot must still be hidden. |
| The test of an `after` script's signals | Stricter. The hang-up is back. **Later it lost Ctrl-C and the hang-up at a terminal,** when [their fix was undone](after-at-a-terminal.md). They are now a known issue's test. The cases of the undone loan, Ctrl-Z among them, are gone. |
| The tests of a quota's locks, of a lagging node and of collection beside small disks | As strict or stricter. |
| The tests of a domain's definition | As strict, for the new rule that it keeps its encryption. A hint that this made needless is no longer demanded. |

Another model read that reader's own changes: the three checks that it put back, `TestConformance`, a lazy unmount after one test of images, and [the scripts' waits](bugs/known-issue-scripts-raced-the-product.md). They are as strict, but for the scripts' time limits, which had been raised with no failure to call for it. Those are as they were again.
It also read two later changes. The set-up's backups now retry, which no verdict depends on, and the test of a wait that counts a lost site cuts its link for two minutes, not an hour. Both are as strict.
The test of an `after` script's signals is **looser** again, since the fix that it checked was undone: Ctrl-C and a hang-up at a terminal have moved to a test of the known issue. It also no longer checks the script's ignored signals without a terminal.

A further model found the tests of a full rebuild, of a quota's locks and of a lagging node, and the script on brimful disks, as strict as before. [The wait for a loop device](bugs/tests-raced-for-a-loop-device.md) came after its reading.
It also showed that `TestSitesThatThinApartLeaveNoGapInTheFloor` would fail if retention's own turn, after 15 s, fell just before the cut. That has not been seen, and the test is unchanged.

## 10 January 2027: the last fixes before release 0.6

A model that wrote none of these changes compared them with 0cc2512b.

| Test | Verdict |
|---|---|
| `TestWhatTheFloorAdds` | Its limits are those of 0cc2512b again. The 9 for a weekly job had rested on [a gap without a limit](bugs/forgotten-newest-widens-the-floors-gap.md). |
| Three tries for a put in `TestABucketThatIsAlwaysMergingShedsItsRemovedObjects` and `TestClashesSlowDownWhileNobodyDismissesThem` | The 503 is right. The other site's write may come from the same client after a failover, so the put must not undo it. Nor can the put count as the earlier one, since that write may have lost the merge. **But the tests repeated any `SlowDown`,** such as that of a full journal. They now repeat only an overtaken put. |
| The drill's check that space returns | As strict as the reserve allows. It leaves out only space beyond the end of a copy of the state, 4 MiB at most, and still allows one copy. Every shard counts, and the limit has fallen too. |
| The tests on brimful disks | Stricter. **They deleted through one node only,** which hid [batches that took too much together](bugs/deletes-at-once-take-the-room-to-restart.md). |
| `TestANodeWhoseFirstDiskHasNoRoomCountsAsOneWithoutDisks` | Stricter than the known bug's test that it was. The behaviour is the same, and is now a limit of the promises. |
| The revert after a clash, the lab's checker, the second look, stopped images and the overlay | Stricter. |
| The tests of open bugs | They no longer fail if their bug does not show. **They had also come to accept a worse bug:** a `gc` that keeps garbage and gives no reason, and a commit that reads more than all its data. Both fail again. CI now names those that did not show their bug, which it had not printed. |
| The scripts of open bugs | Looser, on purpose: in CI not even a failed set-up fails. It is named on the step's last line. The scripts of fixed losses must all be right. |
| The race steps | Stricter. They cover every package of `internal`. The tests that they newly leave out are in four packages that the detector did not run before. |

## 10 January 2027: central jobs and the long night

A model that wrote none of these changes read them, and ran nothing.

| Test | Verdict |
|---|---|
| The checker's rule `served` (d144b18b, aab1277a) | The excuse is the manual's, and is tested against four near misses. **It is still a little looser than the manual:** the `forget` need only begin a trash period before the read ends. So a snapshot that is forgotten after its server has woken can excuse the read. It should count from the pause's end. |
| `storage/full-data-folders-stop-restores` (cef02492, b81dfef2) | **Looser, and said so.** The workload is the same, but an open bug's script can't fail CI. So it no longer guards the part that was fixed. |
| The set-up of `expiry/other-job-stands-in-for-lost-replacement` | As strict. It waits until there are three copies to rot, and the verdict is unchanged. |
| The race steps (d144b18b, b81dfef2) | Slightly looser. They leave out the long backups' tests and two more, which still run without the detector. `TestAFileFarLongerThanItsIndexFindsItsBases` replaces a test that the detector did run, and the test of a long backlog fetches manifests side by side. |
| The imagined next release (18426666) | As strict. The same edit follows a line that has changed. |
| `flood` in the tests of flash (c633afd9) | As strict, for the new rule that small shards stay longer. It writes as much, and checks the same bound. |
| `TestARottenCopyOnFlashIsPassedOver` | As strict for large shards. **Its shard is no longer a small one,** so it does not rot the copy that flash now keeps of those. |
| `TestWhatIsUnlikeIsOpenedOnlyOnRequest` (db5adc31) | As strict, for the new rule that a file without a base stays closed. It now demands that nothing is opened, in three cases. |
| `TestAnIndexStaysSmallHoweverLongTheFile` | Stricter on size: its successor bounds the index's bytes and the reading, and demands that bases are found. **It only goes forwards,** so the check that a seek back into a thinned index lands within three steps is gone. |
| `TestACollectionThatMeetsItsCapSaysSoAndTheNextLeaderGoesOn` (116c2857) | The cap is gone, and its successor demands that one collection frees all. **No test now shows that a new leader soon goes on with deferred work.** `schedule.resume` still does that, for packs that were left for lack of room too. Its one direct test has no deferred bytes, and the test of an interrupted backup collects every 100 ms anyway. |

After that reading, `served` came to count from the pause's end, and the schedule's test gained a new leader with deferred work. Nobody else has read those two changes.

## 10 January 2027: before the last check

A model that wrote none of these changes read them, and ran nothing.

| Test | Verdict |
|---|---|
| The set-up of `expiry/other-job-stands-in-for-lost-replacement` | As strict. It failed in 7 of 60 runs under load: nodes put the dump's packs in different orders and volumes, so rot at one offset hit different data, and the site mended it. Four fifths of each copy now rot, and 60 of 60 runs were right. |
| The tests of `api/client` | As strict, on virtual time. On the real clock a starved node once looked like an outage. A test now fails if it has waited out a limit of an hour. |
| `TestAWindowOfHistoryIsAsQuickAsAllOfIt`, `TestAgedLife`, the lock model, and the hold during a cut | Stricter. |
| `storage/full-data-folders-stop-restores` | It fills the folders faster and makes more backups, so that it shows its open bug again. |
| The oracle of `seals/winners_test.go` | As strict, for the rule that a lock is no put. |
| The drill's rule `placed` (def8075d) | **A little looser.** It counts recent snapshots by job, as the manual does. A surplus snapshot that no backup confirmed can hide in another job's allowance. |
| `TestAWriteWaitsForOneTurnAtMostOfANodeThatStalls` | **Looser, as the product is.** The bound of a second holds for a silent node. A write that hangs on a running node may keep its turn for 20 s. |
| `TestASilentSiteHoldsUpNoHistoryOfTheOthers` | **It had stopped trying small snapshots.** |
| `choosing-many.sh` | **It would have missed an extra match with a wrong host.** |
| `tx_test.go`, the digest of parts, `fence_test.go`, the simulation's `profile_test.go`, and the FUSE test | As strict. The FUSE test now avoids two files with equal change times, which is a stated limit. |

After that reading, the silent site's test came to run each case with small and with large snapshots, and `choosing-many.sh` counts all matches. Nobody else has read those two changes.
The race steps leave out two new tests of pacing, which take 170 s there. They passed under the detector once.

## The fixes of release 0.7

Models that wrote none of these changes read them, from 4cdaa744 to ef6e53d7, and ran nothing. Those that are not listed only add cases or follow a signature.

| Test | Change | Verdict |
|---|---|---|
| The drill's listings | They count as failed during the new fault `strand-flash`. | As strict in all earlier worlds. **In the new one it excuses more than it needs to.** [Four seeds](settling-by-pack.md#in-the-simulation) had lost a snapshot that was listed and not confirmed. But a listing that hides a confirmed snapshot, or shows a forgotten one, now passes too. |
| The checker of buckets | A merge may no longer write an object again. | Stricter. Its own table lost the case of that excuse. |
| The simulation's planted bugs, the imagined next release, and `test/upgrades` | They follow the code and the new release. | As strict. There is one more planted bug, and one more release. |
| The lock model, `TestAPolicyCoversWhatIs…` and `TestASlowClockEscapesNoLockingPolicy` | A covered backup comes back whatever its date. | Stricter about locks. Looser about what stays forgotten, which is [the fix's cost](bugs/slow-clock-escapes-a-locking-policy.md). **They no longer test the rule by dates,** which a site still follows until it has format 7. |
| `TestAReplayRevivesNoCoverThatWasDropped` | It is held at format 6. | As strict. It is the one case that is left of that rule. |
| `TestEveryCallThatHostsMayMakeSaysWhetherItIsAudited` | Deleted. [Each call declares its rules](declared-calls.md), and a test on Linux tries every path with every credential. | Stricter about who may call. **A little looser about the log:** a call that declares `Reads` or `Adds` may go without an entry, and no list in a test has to agree. |
| Buckets' `TestConformance` | Its extra seal may fail with `ErrOvertaken`. | As strict about S3's answers. **Looser about seals,** with no change of the product behind it: that seal is not tried again, so "mostly in the tree" passes even if all are refused. |
| The tests of clashes, the seals' oracle, and the deleted `TestALockIsNoWriteOfItsKey` | A merge writes nothing. | **Looser, as the product is:** the winning index may name deleted objects, and [that promise is withdrawn](clash-winners.md#why-no-merge-is-right). Stricter about deletes, and about reverts to either side. |
| `TestCallersOnSlowLinesLeaveTheOthersTheirBudget` | Replaced by [the tests of the spool](slow-callers.md). | Stricter while the data folder has room: they add reads, and hosts that were not known to be slow. **Looser without room, as the product is.** Another host's upload then waits even for callers that are known to be slow, which is an open bug's test. |
| `TestBusyOpenersCostTimeButNoBytes…` | The openers are busy for 20 s, and not five minutes. | **Looser, as the product is,** since opening has [a deadline](bugs/hung-zstd-stops-copies.md). New tests cover the deadline, and three minutes' patience on a slow link. |
| `TestARestartCostsOnlyTheShardsThatTheNodeMissed` | It compares all shards' names. | Stricter about rebuilding. **It no longer checks the spares** that the site reports with a node down. |
| `TestARequestIsInDoubtOnlyIfItMayHaveBeenHeldUp` | New in this release. Its connections came to have two earlier requests, and not one. | A little looser than at first, as the product is: it believes a wrong clock only after two. |
| `TestNothingIsSettledWhileThreeNodesKeepShardsOnFlash` | Replaced by tests of [settling by pack](settling-by-pack.md). | Stricter for packs in use. Unused ones now settle, by design. The old count is still tested for nodes of 0.6. |
| `TestAViewerChoosesSnapshotsByPath` | Replaced by [its opposite](bugs/viewer-confirms-a-guessed-source.md). | As strict, for the new rule. |
| The catalog's tests of awaited buckets | They pass in the old rule for what may come. | As strict about the catalog. The real rule is tested on sites. |
| Three tests of files that a central job withholds | They moved to a file for Linux. | They are new in this release. The two of 0.6 still run everywhere. |
| The tests of a lost part | They were tests of open bugs. | Stricter. They demand that garbage goes, and that only a lost part leaves its upload. |
| The tests of rot in `test/e2e` | The node is paused while rot is planted, and there is a second backup. | As strict. The same quarter rots, and the old data must still be read. |
| The test of old machines | It waits for a `forget` to reach the other site. | As strict. The exact list is checked before and after. |
| The tests of voters | A site of seven has seven. | As strict, on nine nodes where they had seven. Five voters are tested on six. |
| The tests of the budget, a failing merge, a drain without room and a branch's `test-restore` | They demand more. | Stricter. |
| `TestANodeTakesItsFirstDiskOnlyOnceItsSiteIsUpgraded` | Deleted with its check. | Nothing is lost. Nodes of 0.5 can't run beside this release. |

After that reading, four were tightened as the reader proposed. `TestAPolicyCoversWhatIs…` also runs at format 6, with its old expectations. `TestConformance` tries its extra seal three times, and then fails. The restart's test checks the spares again, and `TestOnlyTheListedCallsLeaveNoAuditEntry` names the calls that need no entry. The drill still leaves out all listings during `strand-flash`.

`TestAnImportWithACentralJobsPathsJoinsThatJob` changed after that reading. It asserted a guess by wildcard, which joined imports of single folders to a job, and so let a policy expire them. It now runs the job first, and demands that only the whole set of folders joins.

`unapply` in `test/e2e/stored_test.go` took every sample's log to be whole. That of release 0.6 is cut, so deleting the state made damage that no crash makes. It now puts the cut entries back first, and asserts the same. A model that wrote neither change read both, and found them as strict.

Three tests of open bugs in `internal/buckets` became tests of their fixes, with the same set-ups, and now fail if the bug shows. They are those of a site that has used its reserve, of one that can't switch to a seal, and of one that came back cut off. The last still expects the 503, and demands that `status` has said "not yet confirmed" before.

Two more changed with the fixes for clones and locks. The lock model has its upper bound back: a forgotten snapshot stays so unless a covering policy came first, in truth or by the dates. That is stricter.
`TestEachCloneHasItsOwnHistory` expected a reinstalled host's old snapshots to go after three nights. It now demands that they stay for nine, and go at the tenth.

The script for uploads of the same bytes gave way to `TestTheSameBytesAtOncePayOnce`. It could not have passed: it raised the quota in each round, until the sixteenth that is kept for small writes no longer left room for two copies. With that sixteenth added, it showed the bug on 0.6, and passed all 30 rounds with the fix.

`TestAHostsOnlyKeeperLooksForRotBeforeItAnswers` now hides its rot from the nodes' review of changed files, which had found it with no look at all. That is stricter.
The tests of stamps are new in this release. They now give a clone its original's cache path, and demand that the shared past is of neither.

`TestALongLineOfOneDatasetIsFetchedSeveralAtATime` now has its holder refuse batches, since one plan would otherwise bring the whole line. It asserts the same of the snapshots that go alone. A model that did not write the change found it as strict for those.

`TestNoCheckLetsAFolderFromBeforeARebuildBeWiped` and `TestADiskWithAnEarlierLineageIsNotDrained` took for granted that one small backup puts shards on every node's disk. On one starved core, 5 of 64 disks had none, and such a disk rightly may be wiped. They now back up until every disk has a volume, and demand the same of the checks. A model that did not write the change read it and found it as strict: only the set-up differs, and the added backups reach the other site, so there is still exactly one only copy.

`TestAReturningSiteReadsItsRecordsBeforeItFetches` replaces a script that depended on the machine's speed. It is narrower: the order of tonight's snapshots is now checked only in the scheduler's simulation, and not on real processes. Its threshold went from nine tenths of the records to three quarters when the hold came to end earlier.
A model that wrote none of them read that test, the look for rot, the tests of stamps and three new tests of backlogs, and found that each still fails for its bug. The tests of stamps no longer demand that a single machine keeps its identity, only that it never counts as cloned.

The scripts `restore-hosts-shell-wildcard`, `-long-wildcard` and `-not-deleted` now expect exit 3 where the command guesses, and the script of a fenced host without its cache accepts a deleted folder that comes back if it is named with exit 3. No second reader has judged those.
