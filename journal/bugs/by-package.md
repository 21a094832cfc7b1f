# The bugs, by the package of their tests

`journal/bugs/make-index` writes this page.

## internal/admin/access

- [A host that a stolen node had forged became valid for good by renewing](forged-host-outlives-stolen-node.md)
- [`host add` at a rebuilt site that had yet to read the catalog locked the running host out](host-add-at-rebuilt-site-locks-out.md)
- [After a renewal on the day of issue, `credential list` had the wrong signer and so the wrong state](list-wrong-after-renewal.md)
- [A node that was revoked before an upgrade left what its administrators had issued](node-revoked-before-upgrade-leaves-operators.md)
- [A site that starts empty and cut off enters each earlier revocation in the audit log again, as the act of one of its nodes.](rebuilt-site-audits-revocations-again.md)
- [A second machine that enrolled under a host's name ended the contest by renewing](renewal-ends-the-contest.md)
- [An enrolment that was repeated amid others had two entries in the audit log](repeated-enrolment-audited-twice.md)
- [A revocation that was entered again from `revoked.txt` could lose its `--only`](revocation-entered-again-loses-only.md)
- [A token took a host's name at a cut-off site, and kept it when the sites met](token-takes-name-for-good.md)

## internal/admin/audit

- [One search wrote an audit entry for each snapshot](find-flooded-the-audit-log.md)
- [A site whose disks another program has filled lists nothing](full-disks-stop-every-listing.md)
- [`host add` failed while the disks were full](full-disks-stop-host-add.md)
- [A viewer read in the audit log the name of each file that was downloaded from the console](viewer-sees-file-names.md)

## internal/admin/fleet

- [`job run` started nothing once a host had been asked 64 times in half a minute](job-run-is-dropped-past-64-jobs.md)
- [On a slow line, `runs` listed a failure twice](one-failure-is-listed-twice-on-a-slow-line.md)

## internal/admin/jobs

- [A job that was set at a site just after its rebuild was stored in plain text](job-at-a-rebuilt-site-is-not-sealed.md)
- [If two versions of a disputed job had over 16 KiB of paths together, hosts saved only one](long-disputed-job-drops-one-side.md)
- [An agent of 0.6 refused a long disputed job](long-disputed-job-never-runs-on-an-older-agent.md)
- [An agent ignored changes after one from a site with a fast clock](pause-is-ignored-after-a-fast-clock.md)

## internal/admin/membership

- [A backup was confirmed although a first disk had no room for it](first-disk-has-no-room.md)
- [A half upgraded site confirms backups that need its data folders](half-upgraded-site-needs-its-data-folders.md)

## internal/admin/placement

- [Repeating `placement set` after a retirement moved a host's data](repeated-rule-moves-data-after-a-retirement.md)

## internal/admin/usage

- [Each further site let a host's buckets add another sixteenth to its quota](each-site-adds-a-sixteenth-to-a-quota.md)
- [A commit that fails inside the gate counts against the host's quota, and twice if its data is sent again.](failed-commit-uses-up-quota.md)
- [A key that was used at two sites escaped the quota](key-used-at-two-sites-escapes-the-quota.md)
- [`usage` says that a host added nothing, while its quota refuses it.](last-night-omits-freed-snapshots.md)
- [A backup that is within its host's quota is refused for the quota if the site's leader crashes under it.](leader-crash-charges-uploads-twice.md)
- [If the leader crashes, a backup of large and small files is still charged twice in part, and refused within its quota](leader-crash-refunds-too-little.md)
- [If the leader crashes while a host sends small files, a backup that is past its quota is saved](leader-crash-refunds-too-much.md)
- [A new leader forgets the uploads of a host without a quota](new-leader-forgets-uploads.md)
- [Some PUTs at a node that was cut off still waited 22 s](put-waits-for-its-charge-at-a-cut-off-node.md)
- [A quota left out a freed snapshot that `usage` counted](quota-omits-freed-snapshot.md)
- [Sites whose clocks differ by over a night each granted a whole quota](quota-once-for-each-clock.md)
- [A backup that is well within its quota is refused at the second site after the first has died under it](quota-refuses-backup-that-failed-over.md)
- [A site that is behind refuses the backup of a host that has changed nothing, if under 16 MB of its quota are left](quota-refuses-hosts-of-lagging-site.md)
- [While a site rebuilds, it refuses the nightly backup of every host that is larger than its quota, although the host has changed nothing](quota-refuses-hosts-of-rebuilding-site.md)
- [A small backup is refused for its quota, because it is charged for an unfinished one that ran 64 backups earlier](quota-refuses-the-64th-small-backup.md)
- [A rebuilding site refused an unchanged host for its quota, if one site answered and the holder of the host's large snapshot did not](quota-refuses-when-only-holder-is-silent.md)
- [Just after a distant site is cut off, short backups of one host at the sites that remain in contact each get the whole quota](quota-twice-beside-a-silent-site.md)
- [Two backups of one host at two sites each got the whole quota](quota-twice-for-jobs-at-two-sites.md)
- [Short backups of one host that end at several sites within one round trip each get the whole quota](quota-twice-for-quick-jobs.md)
- [Bytes that a quota had refused were confirmed by a second upload](refused-bytes-are-confirmed-past-the-quota.md)
- [On a flaky network, a backup was refused for a quota of which its host had used half](repeated-upload-is-charged-again.md)
- [restic could not write its lock after a backup had met the quota](restic-cannot-restore-at-the-quota.md)
- [Uploads of the same bytes at the same time were each charged in full](same-bytes-at-once-are-charged-each.md)
- [Uploads under the key of a saved backup counted against no quota](uploads-after-a-commit-escape-the-quota.md)
- [S3 uploads that ended together at two sites each got the whole quota](uploads-at-two-sites-each-get-the-quota.md)
- [`usage` leaves out a freed backup that another site took, with or without a quota](usage-omits-what-another-site-took.md)

## internal/api

- [`forget --path` took a fenced host's job below that path](forget-by-path-takes-a-fenced-job-below-it.md)
- [`--path` took all or none of a fenced host's central job](forget-by-path-takes-all-of-a-fenced-central-job.md)
- [`forget --path` took other hosts' snapshots of a central job](forget-by-path-takes-other-hosts-snapshots.md)

## internal/api/client

- [Once the old machines of a rebuilt site are back, `forget` says at random that the site knows of no such snapshot](old-machines-answer-for-the-site.md)
- [Three paused nodes cost a command 30 s at a site that served](paused-rack-costs-a-command-thirty-seconds.md)
- [A refused `node recover` took ten seconds, and said that a node may repeat it](refused-recover-says-it-may-repeat.md)
- [Six seconds of silence failed a dump that could have waited](short-silence-fails-a-dump.md)
- [Restores behind one slow line gave up](slow-restores-on-one-line-give-up.md)
- [`backup --wait-for` says that a snapshot is saved after its only site has lost it](wait-for-calls-a-lost-backup-saved.md)
- [`--wait-for` gave up seconds after its own site went away](wait-for-ends-early.md)

## internal/buckets

- [A write that was sent into a cut undid a later one](abandoned-put-replaced-a-later-one.md)
- [Most objects that had arrived from a lost site got no restore point](arrived-objects-get-no-restore-point.md)
- [`bucket open --before` showed a write from later in that second](before-with-a-fraction-shows-later-write.md)
- [`report` said that a stopped site held a bucket which it never had](bucket-called-fine-though-a-site-lacks-it.md)
- [After a merge, a site that had nothing of a bucket was not behind](bucket-list-says-empty-site-is-not-behind.md)
- [A busy bucket was not copied between sites that had retired each other](busy-bucket-stalls-between-retired-sites.md)
- [A full site refused restic's index while it collected](collection-takes-the-reserve-from-restic.md)
- [The buckets' `TestConformance` failed by chance](conformance-test-wrote-at-a-node-that-lagged.md)
- [Objects that had wholly crossed to a second site were lost with the first](crossed-objects-die-with-their-site.md)
- [A bucket that had lost an object could not be reverted](damaged-bucket-could-not-be-reverted.md)
- [A bucket's default retention exceeded the longest lock](default-retention-passes-longest-lock.md)
- [`bucket dismiss` removed an operator's hold](dismiss-removes-an-operators-hold.md)
- [A merge that kept failing was neither logged nor shown](failing-merge-is-silent.md)
- [A far date blocked a bucket's name](far-date-blocks-a-buckets-name.md)
- [Forgotten restore points of a clash came back under other IDs](forgotten-clash-points-come-back.md)
- [The last objects that a site had room for got no restore point](full-site-names-no-arrived-objects.md)
- [A site whose disks were quite full took 37,000 deletes and then no more](full-site-refuses-deletes-after-a-while.md)
- [A site reported that it held a bucket of which it had no object](full-site-reports-itself-a-holder.md)
- [A PUT that was given up at a stalled site beat a later one at another site](given-up-put-beat-another-sites.md)
- [A write that was given up undid a later one that was still on its way from another site](given-up-write-undid-one-on-its-way.md)
- [A bucket's hidden folder grew while it waited for a merge](hidden-folder-waits-for-a-merge.md)
- [restic could not prune on a host that had filled a site](host-that-filled-a-site-cannot-lock.md)
- [An interrupted `bucket revert` undoes later writes](interrupted-revert-undoes-later-writes.md)
- [After many unfreed seals, an object's key could cross five minutes after its bytes](keys-lagged-minutes-behind-their-bytes.md)
- [`TestAPanicFreesItsLaneAndFailsItsJobs` failed by chance](lane-test-raced-its-own-panic.md)
- [A `bucket open` that was given up could take effect later](late-open-brought-a-bucket-back.md)
- [A PUT that was given up brings back a key that its client has deleted](late-put-undoes-a-delete-of-nothing.md)
- [A removal of a bucket that was given up undid a later CreateBucket](late-removal-undid-a-creation.md)
- [A long clash never ended while both sites wrote](long-clash-never-ends-while-both-sites-write.md)
- [A refused upload could undo a later write even after another try of it had been made](made-upload-passed-again.md)
- [A merge wrote deleted objects again, also over newer ones](merges-wrote-objects-again.md)
- [MISSING and BEHIND left out writes that a site did not show](missing-and-behind-left-out-writes.md)
- [A new keeper answered NoSuchBucket while a retired site handed the bucket over](new-keeper-denied-a-bucket-in-a-handover.md)
- [No site reverted a bucket while the site that wrote to it was down](no-site-reverts-while-the-writer-is-down.md)
- [Old machines said that they could be stopped while they alone had confirmed objects](old-machines-keep-last-bucket-writes.md)
- [One lost object closed every restore point that had it](one-lost-object-closes-every-point.md)
- [A site lost whole buckets if just one data folder survived](one-surviving-data-folder-loses-buckets.md)
- [A former keeper went on serving an opened restore point](opened-point-was-served-outside-the-fence.md)
- [A node that woke from a pause undid later, confirmed S3 writes](paused-node-undoes-later-s3-writes.md)
- [PUTs under way at a node that was cut off waited up to a minute for their 503](put-waits-a-minute-at-a-cut-off-node.md)
- [A site denied confirmed objects just after its rebuild](rebuilt-site-denies-objects-before-its-merge.md)
- [The repeat of a refused PUT undid a later write](repeat-of-a-refused-put-undid-a-later-one.md)
- [`report` called a lost bucket held at the site that was asked](report-calls-lost-bucket-fine.md)
- [restic could not restore once its host was beyond its quota](restic-cannot-restore-beyond-the-quota.md)
- [restic could not restore once small objects had filled its host's quota](restic-cannot-restore-just-under-the-quota.md)
- [Restore points that were made apart stayed for ever](restore-points-made-apart-stay.md)
- [A retired site never handed over its last writes to buckets](retired-site-keeps-last-bucket-writes.md)
- [A site that kept a bucket again erased or denied its own writes, or waited for them without end](returning-keeper-erased-its-writes.md)
- [A revert at a site that was behind reverted nothing](revert-at-a-lagging-site.md)
- [A long revert beside writes did not end](revert-beside-writes-never-ended.md)
- [A reverted bucket differed from its restore point in four small ways](revert-differed-from-its-point.md)
- [A bucket could not be reverted while writes waited behind a lost object](revert-refused-behind-a-lost-object.md)
- [A rolled-back site denied its objects once 16 other leaders had written](rolled-back-site-denies-objects-after-16-leaders.md)
- [Uploads of the same bytes at the same time were each charged in full](same-bytes-at-once-are-charged-each.md)
- [A site that could not switch to a seal looked up to date](site-that-cannot-switch-looked-up-to-date.md)
- [A slow copy could not succeed at a busy site](slow-copy-fails-at-a-busy-site.md)
- [A slow upload got 503 on every try at a busy site](slow-upload-never-passed-a-busy-site.md)
- [A small copy failed on slow disks](small-slow-copy-fails.md)
- [A host got round its quota by leaving uploads unfinished](stalled-uploads-get-round-the-quota.md)
- [`status` advised a revert to the objects that had arrived from a lost site](status-advised-a-revert-to-rescued-objects.md)
- [When the leader stopped, S3 writes that were made got 503, and a conditional one then got 412 from itself](stopping-leader-fails-writes-that-were-made.md)
- [A site that came back during a cut called itself healthy, and then refused S3](unconfirmed-site-called-itself-healthy.md)
- [An upload counted twice if its host wrote compressible objects meanwhile](upload-is-counted-twice-beside-compressible-writes.md)
- [A full site named no arrived objects once its hosts had used a little of their room](used-reserve-kept-keys-away.md)
- [A site was cleared for a wipe while confirmed objects were only there](wipe-check-misses-unsealed-writes.md)

## internal/buckets/door

- [A node that lagged answered S3 with 503, though its site could serve](lagging-node-answers-s3-with-503.md)
- [A relayed S3 request could go to another bucket](relayed-request-goes-to-another-bucket.md)
- [`aws s3 sync` never sent an edit that was made while its PUT waited at a node](sync-never-sends-edit-made-during-a-relay.md)

## internal/buckets/journal

- [A data disk showed objects' keys and metadata](disk-shows-objects-keys.md)
- [An upload that had lost a part kept garbage, and held up a drain](lost-part-holds-up-collection.md)
- [When the leader stopped, S3 writes that were made got 503, and a conditional one then got 412 from itself](stopping-leader-fails-writes-that-were-made.md)

## internal/buckets/seals

- [A bucket's hidden folder grew while it waited for a merge](hidden-folder-waits-for-a-merge.md)
- ["Retired" had several definitions](retired-has-two-definitions.md)

## internal/buckets/tree

- [An earlier write beat a later delete, and no clash was reported](later-delete-loses-without-a-clash.md)
- [Lifting a legal hold brought back a version that another site had deleted](lifted-hold-brings-back-deleted-version.md)
- [Lifting two locks at two sites deleted the version](locks-lifted-apart-delete-the-version.md)
- [A merge wrote deleted objects again, also over newer ones](merges-wrote-objects-again.md)
- [A prune that ran while a link healed ruined a backup, with no clash](prune-across-a-heal-raises-no-clash.md)

## internal/cli

- [Ambiguous lengths and dates ended data](age-limit-takes-months-for-minutes.md)
- [`forget --dry-run` of a large selection missed datasets that it would empty](dry-run-misses-an-emptied-dataset.md)
- [A job's dump that the site had lost was blamed on the hook, and was not tried again](dump-that-the-site-lost-is-not-retried.md)
- [A hangup makes `backup --stdin` save half a dump](hangup-saves-half-a-piped-dump.md)
- [An interrupted `lock` or `forget` did not say that it had done a part](interrupted-lock-does-not-say-what-it-locked.md)
- [`site retire` retired the site, and then exited 1](site-retire-exits-1-after-retiring.md)
- [A site that came back during a cut called itself healthy, and then refused S3](unconfirmed-site-called-itself-healthy.md)

## internal/cli/jobs

- [A wildcard saves the recovery kit](wildcard-saves-the-recovery-kit.md)

## internal/clock

- [An agent went on in the time zone in which it had started](new-time-zone-is-ignored.md)

## internal/config

- [Renewing a profile drops its ACL](renewal-drops-acl-of-profile.md)

## internal/format/archive

- [A dump from zstd at levels 10 to 12 could cross whole every night](zstd-at-level-12-crosses-whole.md)

## internal/format/manifest

- [Nested folders with large attributes took a backup, dump and restore over 256 MB](memory-of-large-attributes.md)
- [One backup by one host took a node past its promised memory](one-host-exhausts-node-memory.md)

## internal/format/record

- [A backup without root was filed under the wrong clone](clone-without-root-is-filed-under-the-original.md)
- [Snapshots of a very long path made every listing huge](long-path-swells-listings.md)
- [`restore-hosts` left out last night's job if another had run 256 times since](restore-hosts-busy-job-hides-other.md)
- [`restore-hosts` leaves out a job that runs every night, and exits 0, if a later job names its paths and one more but excludes a part of them.](restore-hosts-drops-job-of-fewer-paths.md)
- [One snapshot dated ahead made `restore-hosts` leave out the other jobs](restore-hosts-misled-by-clock.md)
- [`restore-hosts` left out a job when a later one saved a folder inside it](restore-hosts-nested-job.md)
- [`restore-hosts` leaves out a monthly job without the promised warning, once a policy has thinned the nightly one.](restore-hosts-silent-on-monthly-job.md)
- [The stamps that tell clones apart gave the shared past to whichever ran first](stamps-gave-the-past-to-the-faster-clone.md)

## internal/format/zstandard

- [A `zstd` that hung at a sending site stopped its copies of compressed files for hours](hung-zstd-stops-copies.md)

## internal/front

- [A commit that failed before the gate went on counting against its host as if it had been saved](failed-commit-counts-beside-its-successor.md)
- [A commit that fails inside the gate counts against the host's quota, and twice if its data is sent again.](failed-commit-uses-up-quota.md)
- [On disaster day a full site said that no copy could be had, although it kept one](full-site-hides-its-last-copy.md)
- [A node that lagged behind the log held up every host that picked it](lagging-node-holds-up-backups.md)
- [`latest` is a forgotten snapshot, if that was once undeleted and a site has yet to hear of the forget](latest-is-forgotten-after-an-undelete.md)
- [After a missed confirmation, `latest` is the earlier try and not the backup that the host was told of, with no warning of a sibling.](latest-is-unconfirmed-try.md)
- [`latest` passes over the newest snapshot, which a hold has kept from a forget at another site](latest-skips-what-a-lifted-hold-kept.md)
- [Snapshots of a very long path made every listing huge](long-path-swells-listings.md)
- [One lost reset lets an interrupted backup become `latest`](lost-reset-lets-an-interrupted-backup-become-latest.md)
- [A mount that failed once to pin a snapshot read it unprotected for as long as it was in use](mount-never-asks-again-for-a-pin.md)
- [A mount kept reading a snapshot from a site that had died](mount-sticks-to-a-dead-far-site.md)
- [A mount gave EIO while a far site was rebuilt](mount-sticks-to-a-rebuilding-far-site.md)
- [After one site's clock was once ahead, `latest` picked the earlier sibling](past-wrong-clock-spoils-latest.md)
- [A reply showed a host whether the site already had a chunk](reads-show-what-the-site-had.md)
- [If a site goes down while `restore-hosts` runs, the hosts whose newest backup only it has get an older one, as `restored`, with exit 0 and no warning.](restore-hosts-ignores-site-that-goes.md)
- [A backup that was saved was told that it was past its quota](saved-backup-refused-for-its-quota.md)
- [While its disks refuse writes, a site lists a backup that it has not confirmed](site-lists-a-backup-that-it-has-not-confirmed.md)
- [After a failover, `--wait-for 2` counts a site that was destroyed](wait-for-counts-a-destroyed-site.md)
- [`backup --wait-for` went on waiting for a snapshot that had been forgotten](wait-for-never-ends-once-forgotten.md)

## internal/glob

- [Expectations with ranges in braces made /metrics outlast Prometheus's timeout](brace-ranges-stall-metrics.md)
- [A host's `--dataset` pattern of 4 KB took a node past its promised memory](host-pattern-exhausts-node-memory.md)

## internal/host/agent

- [Moving a window to an earlier time of day skipped a date](earlier-window-skips-a-date.md)
- [A hook after that failed while the host's line was out was never told of](failed-hook-after-shows-as-saved.md)
- [A job that got its first window started at the hour of its last run by hand](first-window-starts-a-job-by-day.md)
- [A frozen or hung state folder stopped the whole agent](frozen-state-folder-stops-the-agent.md)
- [A hook that hung cost its host every later night](hook-that-hangs.md)
- [`job run` started nothing if the nodes restarted before the agent connected](job-run-is-lost-in-a-restart.md)
- [A change of the host's zone started its nightly jobs at once](new-zone-starts-a-job-by-day.md)
- [A restored host ran the hook after, which deleted the restored dump](restored-host-runs-the-hook-after.md)
- [A run that began while the state folder hung never took its lock](run-without-its-lock-runs-twice.md)
- [A site that was behind gave a removed job back to an agent](site-behind-gives-a-removed-job-back.md)
- [In a fleet's first night, hosts started in bunches](starts-bunch-up-in-a-first-night.md)
- [A success of a job's old version hid that the agent refuses the new one](success-hides-a-refused-job.md)
- [Some waits had no bound, or held what others needed](unbounded-waits.md)

## internal/host/backup

- [A backup of an idle home folder marks itself busy](backup-of-home-marks-itself-busy.md)
- [A backup that started over exited 0 without a file that it had read](backup-that-starts-over-lacks-a-file.md)
- [The packaged btrfs job saved a subvolume that was mounted below its folder as empty](btrfs-hook-leaves-out-mounted-subvolume.md)
- [Each new btrfs snapshot stores again every folder that has a hard link](btrfs-snapshot-renumbers-hard-links.md)
- [A mapped source hid a busy folder in silence](busy-live-folder-is-hidden-silently.md)
- [A busy snapshot lacks files that existed throughout, with exit 0](busy-snapshot-lacks-files.md)
- [A missed file that was replaced by its copy was left out with exit 0](copy-of-a-missed-file-is-left-out.md)
- [Without root, a deleted folder kept its name](deleted-folder-keeps-its-name-without-root.md)
- [A disk hid a file that had its name](disk-hides-a-file-of-its-name.md)
- [A moved and edited file lost its name to a deleted one](edited-file-loses-to-a-deleted-one.md)
- [A file that is edited during a backup and then moved to another disk is in neither place in the snapshot, and the backup exits 0.](edited-file-moved-to-another-disk.md)
- [A file that moved between disks onto a saved name and was edited was missed](edited-move-between-disks-is-missed.md)
- [A file that is moved to another disk during a backup, and then edited, is in neither place in the snapshot](file-edited-after-move-between-disks.md)
- [A file that ended before its size was saved short](file-ends-before-its-size.md)
- [A file that took a moved folder's place was left out](file-in-moved-folders-place-is-left-out.md)
- [A saved log gave way to a new one that had had a chmod](file-moved-to-another-disk-is-dropped.md)
- [A file that changes on a file server while it is read is saved torn](file-torn-on-sshfs-is-not-named.md)
- [A half-written folder took the place of the saved one](folder-begun-anew-replaces-the-saved-one.md)
- [A folder that was copied in place of a deleted one was left out](folder-copied-onto-deleted-one-is-lost.md)
- [A folder that is moved, made anew and deleted while the walk is in it raises an alarm](folder-moved-and-deleted-under-the-walk-raises-an-alarm.md)
- [A folder that takes the name of one with an exclusion marker is missed](folder-moved-over-marked-one-is-missed.md)
- [What was renamed during a backup was left out in silence](folder-renamed-during-backup.md)
- [`forget --path` took other hosts' snapshots of a central job](forget-by-path-takes-other-hosts-snapshots.md)
- [On FUSE, a file that replaced one of its size and time was missed](fuse-file-replaced-by-its-like-is-missed.md)
- [A test on FUSE sometimes made two files that nothing tells apart](fuse-test-makes-twin-files.md)
- [A file that was read during a slow `write` kept its old bytes in later snapshots](half-written-file-stays-cached.md)
- [A half-written folder replaced one that was saved whole](half-written-folder-replaces-a-whole-one.md)
- [A moved file was left out for a saved one that had another name](hard-link-makes-a-move-partial.md)
- [`TestOpenFoldersHoldNoLongTargets` failed by chance](heap-was-measured-while-workers-ran.md)
- [The first rule about reads left out two kinds of moved file, and raised false alarms](hearing-of-reads-lost-files-and-raised-alarms.md)
- [A job left out any small file that quoted a token, and the centre heard that all was saved](job-drops-a-file-that-quotes-a-token.md)
- [A central job whose path was a symlink saved only the link, and the centre heard `saved`](job-path-that-is-a-symlink.md)
- [A central job saved a profile whose lines had a prefix](job-saves-a-profile-quoted-with-a-prefix.md)
- [A central job saved a profile that was written between its check and its reading](job-saves-a-profile-that-is-being-written.md)
- [A central job saved a working profile whose credentials were one TOML string with `\r\n`](job-saves-a-profile-with-escaped-line-ends.md)
- [A later sweep forgot that a folder had been swapped](later-sweep-forgets-a-swapped-folder.md)
- [After a missed confirmation, `latest` is the earlier try and not the backup that the host was told of, with no warning of a sibling.](latest-is-unconfirmed-try.md)
- [A listed name that could not be looked up was left out every night](listed-name-that-cannot-be-opened.md)
- [A listing that ended in ENOENT counted as complete](listing-cut-short-counts-as-whole.md)
- [`--map-path` hid a live folder in silence](map-path-hides-a-live-folder.md)
- [An edit through a mapping is missed if the disk was busy with that page](mapped-edit-on-slow-disk-is-missed.md)
- [On overlayfs, a file that is edited through a mapping is saved torn](mapped-file-torn-on-overlay-is-not-named.md)
- [A mapped source hid part of another in silence](mapped-source-hides-another.md)
- [A wildcard in a mapped snapshot passed over a mounted disk](mapped-wildcard-misses-a-mounted-disk.md)
- [Nested folders with large attributes took a backup, dump and restore over 256 MB](memory-of-large-attributes.md)
- [A backup of symlinks with long targets took over 256 MB](memory-of-long-symlinks.md)
- [A repeated backup of hundreds of wide folders that are nested in each other takes over 256 MB](memory-of-nested-wide-folders.md)
- [A repeated backup of wide folders took over 256 MB](memory-of-wide-folders.md)
- [A repeated backup of hundreds of nested wide folders took over 256 MB if the job also named a file at their bottom](memory-on-the-way-to-a-source.md)
- [An edit through a mapping that stayed open was missed](mmap-edit-is-missed.md)
- [A file that is moved onto a disk that was mounted again is missed](move-on-remounted-disk-is-missed.md)
- [A move between disks that overwrites a file in place is missed](move-that-overwrites-in-place-is-missed.md)
- [A folder that is moved to another disk during a backup is saved in neither place, with exit 0, and `restore --delete` then removes it.](move-to-another-disk-is-missed.md)
- [If a backup passes a file that `mv` is still copying from another disk, it saves only the beginning of it, marks nothing and exits 0.](move-under-way-is-saved-in-part.md)
- [A file that moved onto a saved name and was rewritten was missed](moved-and-rewritten-file-is-missed.md)
- [A btrfs snapshot's nested subvolume is saved as an empty folder, and makes each backup busy](nested-subvolume-is-saved-empty.md)
- [A new unreadable file was saved with a deleted file's content](new-file-gets-a-deleted-ones-content.md)
- [A newly mounted disk makes a backup partial that leaves other disks out](new-mount-makes-backup-partial.md)
- [`--one-file-system` leaves out a btrfs subvolume that is not mounted](one-file-system-drops-subvolume.md)
- [`--one-file-system` waited for a stalled mount](one-file-system-hangs-on-stalled-mount.md)
- [One replaced file marks a backup of two disks as busy](one-replaced-file-marks-backup-busy.md)
- [A rotation that keeps one log lost the newest](only-rotated-log-is-missed.md)
- [One write in a container displaced a whole folder](overlay-copy-up-displaces-a-folder.md)
- [A symlink or device that was named twice lost the data behind it](path-named-twice-loses-its-data.md)
- [The packaged PostgreSQL hook left out a database that took no connections](postgresql-hook-leaves-out-closed-database.md)
- [If a private folder's name is reused, a restore shows its files to everybody](private-files-saved-under-open-folder.md)
- [A folder that is renamed during a backup costs its hard links their ACLs](renamed-folder-drops-acl-of-links.md)
- [A folder that is replaced during a backup is saved in part, with exit 0](replaced-folder-is-saved-in-part.md)
- [A restore strips the ACL of a file whose attributes the backup left out](restore-silent-on-attributes-left-out.md)
- [A restored system's root can shut out every user but root](restored-system-gets-a-closed-root.md)
- [A retried commit exited 0 for a partial snapshot](retried-commit-hides-partial.md)
- [Without birth times, a file that was moved and rewritten was still missed](rewritten-file-takes-a-saved-ones-number.md)
- [Without birth times, rewritten state files made a backup partial](rewritten-files-make-backup-partial.md)
- [A log that is rotated and compressed during a backup is in no file](rotated-log-is-in-no-file.md)
- [A saved file gives way to a new one with exit 0, or a backup exits 3 for nothing](saved-file-gives-way.md)
- [The second look throws away a saved file that was rotated out of the backup](second-look-drops-a-saved-file.md)
- [On FUSE, the second reading of a changed file comes from the kernel's cache](second-reading-hides-a-torn-file.md)
- [Every backup of a snapshot of / was partial](snapshot-of-the-root-is-partial-for-its-own-mount.md)
- [A source inside a folder with a marker brings its neighbours into the snapshot](source-below-marker-saves-its-neighbours.md)
- [Sources in a swapped folder came from both versions](sources-in-a-swapped-folder-are-mixed.md)
- [A backup carries the version that its cache knows, and not the last saved one](stale-cache-carries-an-older-version.md)
- [An interrupted dump's children outlived the `after` script](stopped-backup-leaves-its-dump-running.md)
- [A stream's backup failed when three of six nodes died](stream-fails-when-three-nodes-die.md)
- [A btrfs subvolume that is renamed into another's place is missed](subvolume-renamed-into-place-is-missed.md)
- [A folder that is swapped during its walk is saved as a mixture](swapped-folder-is-saved-as-a-mixture.md)
- [`TestALiveServerRaisesNoAlarm` failed by chance](tests-heard-each-others-renames.md)
- [A backup exited 0 with one of two files that needed one name](two-files-need-one-name.md)
- [The last copy of an unreadable file expires if its disk was missing the night before](unreadable-file-expires-after-empty-night.md)
- [An unreadable file is not carried if the job's paths change that night](unreadable-file-not-carried-if-paths-change.md)
- [`--verbose` did not name what a marker or `--one-file-system` left out](verbose-hides-what-is-left-out.md)
- [A central job with a wildcard lost a disk that was not mounted](wildcard-job-loses-an-unmounted-disk.md)
- [A wildcard saves the recovery kit](wildcard-saves-the-recovery-kit.md)
- [A job's wildcard lost an unmounted disk behind a symlink or under `--map-path`](wildcard-still-loses-a-linked-or-mapped-disk.md)

## internal/host/browse

- [An archive and a mount give no warning of a torn file](archive-and-mount-hide-torn-files.md)

## internal/host/cache

- [A job that froze its files in a `before` script takes back what another job saved meanwhile, in `restore-hosts` and `latest:/PATH`.](frozen-job-hides-newer-files.md)
- [After a failover, `latest` gives the day before from another dataset, although the host kept its cache and the clocks are right.](latest-path-is-earlier-dataset.md)
- [The stamps that tell clones apart gave the shared past to whichever ran first](stamps-gave-the-past-to-the-faster-clone.md)

## internal/host/choose

- [`--latest` and `test-restore` took one machine of a cloned dataset](find-latest-searches-one-of-two-clones.md)

## internal/host/disk

- [A disk was served without a pin, and freed under its guest](disk-served-without-a-pin.md)
- [A guest that started during `image restore` went unnoticed](guest-started-during-restore-goes-unnoticed.md)
- [A writer that came to a qcow2 image's data file during a restore went unnoticed](writer-of-data-file-during-restore-goes-unnoticed.md)

## internal/host/disk/inuse

- [A guest that starts just before `restore` replaces its disk writes to a deleted file](guest-started-just-before-restore-loses-its-disk.md)
- [Without `/proc`, `image restore` writes the whole disk and then exits 1](image-restore-fails-without-proc.md)
- [A restore took a mapped file for a guest's disk](mapped-file-is-taken-for-a-disk.md)
- [`restore` replaced a disk in use](restore-replaces-a-disk-in-use.md)

## internal/host/disk/overlay

- [An overlay whose storage fails and is mounted again, with no reboot, spoils sectors that the guest never wrote](remounted-overlay-zeroes-untouched-sectors.md)
- [A restart of `image serve` silently loses writes that the running guest then flushes](server-restart-loses-writes-of-running-guest.md)

## internal/host/dumpfile

- [`dump --target` replaced the disk of a guest that had started meanwhile](guest-started-during-dump-loses-its-disk.md)
- [A test found another test's `losetup` on its loop device](tests-raced-for-a-loop-device.md)
- [A guest that started during a dump to its device went unnoticed](writer-during-dump-to-a-device-goes-unnoticed.md)

## internal/host/failover

- [A client's cache never dropped an added site that had been retired](cache-keeps-a-retired-site.md)

## internal/host/fetch

- [An export at a branch failed when one of its hosts backed up again](export-at-a-branch-fails-at-the-next-backup.md)
- [A mount gave I/O errors for a snapshot that its site had dropped](mount-fails-once-a-copy-is-dropped.md)
- [A restore or dump never asked a site again that was away once](restore-never-returns-to-a-site.md)
- [A served disk failed a read just as its site came back](served-read-fails-as-its-site-returns.md)

## internal/host/filter

- [`restore ID:/PATH --delete` deleted what an `--exclude` with a wildcard named](delete-ignores-wildcard-exclude.md)
- [`build/**` also left out plain files called `build`](double-star-excludes-plain-file.md)
- [A pattern ignores a variable that is only part of a name](exclude-ignores-variable-inside-name.md)
- [A pattern with a wildcard does not match the real path of a mapped source](exclude-with-wildcard-misses-real-path.md)
- [`--iexclude` of a name that is not UTF-8 left out other names too](iexclude-matches-other-names.md)
- [`--exclude '/*/*/keys'` also leaves out `/home/keys`](leading-wildcard-excludes-a-level-up.md)
- [An exclude pattern also matched the name that was spelt like it](pattern-matches-its-own-spelling.md)
- [A path with a wildcard lost its final slash](trailing-slash-lost-in-lists.md)
- [Wildcards in `paths` and `--files-from` left sources out](wildcard-paths-leave-out.md)
- [`data/*` saved one entry alone if that was called `*`](wildcard-stops-at-its-own-name.md)
- [A wildcard takes a frozen copy for one of the folders that it was written for](wildcard-takes-frozen-copy-for-a-folder.md)

## internal/host/fleetrestore

- [A second `restore-hosts --verify` said verified over a corrupted file of an older job.](restore-hosts-verifies-too-little.md)
- [If an hourly job runs while a long nightly one does, `restore-hosts` and `latest:/PATH` give the older files, with exit 0 and no warning.](slow-job-hides-newer-files.md)
- [`restore-hosts` called an older night `restored` although it knew of a newer one](wildcard-hides-an-unreachable-newest.md)

## internal/host/image

- [A disk was saved with old bytes after changes that no bitmap marks](disk-changes-that-no-bitmap-marks.md)
- [A write that bypassed QEMU was missing from every later snapshot](write-past-the-bitmap-is-missed.md)

## internal/host/latest

- [`latest:/PATH` failed although a site in reach had the path](latest-path-misses-other-site.md)
- [`latest` passed over an undeleted snapshot that was on its way](latest-skips-undeleted.md)
- [`restore-hosts` gave a site up for the rest of its run](restore-hosts-never-returns-to-a-site.md)

## internal/host/links

- [Hard links came apart if a folder was in the snapshot twice](folder-seen-twice-splits-hard-links.md)

## internal/host/mount

- [An archive and a mount give no warning of a torn file](archive-and-mount-hide-torn-files.md)
- [`find` showed files of snapshots for which the audit log had no entry](identical-snapshots-read-unaudited.md)
- [A mount gave another snapshot for the prefix of one in the trash](mount-gives-another-snapshot-for-a-prefix.md)
- [A mount gives a snapshot's folder to another snapshot of the same second](mount-gives-name-to-other-snapshot.md)
- [`mount --allow-other` shows private files that were saved through a symlink](mount-opens-folder-behind-symlink.md)
- [A mount showed what could not be read as empty](mount-shows-unread-as-empty.md)
- [In a mount, any signal to the reader failed its look-up](signal-makes-mounted-file-vanish.md)

## internal/host/qemu

- [A write to a file that a guest never reads fails its backup](backing-file-is-watched-by-name.md)
- [`--libvirt` exits 0 without a disk that is a bare path on the command line](bare-image-on-the-command-line-is-left-out.md)
- [A vhost-user disk from `<qemu:commandline>` was left out in silence](commandline-vhost-disk-is-left-out.md)
- [A QED, VHD, VHDX or compressed qcow image that lacks its last bytes is saved wrong](cut-qed-vhd-vhdx-or-compressed-qcow-is-saved-wrong.md)
- [`--libvirt` misses a write to the extent of a VMDK backing file](domains-written-vmdk-template-gives-a-mixed-disk.md)
- [`--libvirt` exits 0 without some writable disks](libvirt-disks-left-out-in-silence.md)
- [A bitmap is trusted on disks that others write to](libvirt-trusts-bitmap-of-raw-data-file.md)
- [An optional floppy with no file makes a stopped domain's backup partial](optional-floppy-makes-a-stopped-domain-partial.md)
- [A qcow backing file that was cut at a table was saved with zeros](qcow-cut-at-a-table-is-saved-as-zeros.md)
- [A domain with a LUKS disk, brought back as the manual said, read its ciphertext](restored-luks-domain-reads-ciphertext.md)
- [A write to a running guest's backing file gives a snapshot of no one moment](running-guests-written-backing-file-gives-a-mixed-disk.md)
- [QEMU's own stream into a backing file fails a backup](stream-into-a-backing-file-fails-the-backup.md)
- [A backing device that was written through the page cache gave a state that the disk never had](written-backing-device-gives-a-mixed-disk.md)
- [A backing file that was written during a backup gave a state that the disk never had](written-backing-file-gives-a-mixed-disk.md)
- [A VMDK backing file whose extent was written gave a state that the disk never had](written-vmdk-extent-gives-a-mixed-disk.md)

## internal/host/restore

- [`--delete` empties a disk whose mount point is a subvolume](delete-enters-disk-over-a-subvolume.md)
- [Last night's displaced files raised a warning](displaced-folder-raises-a-warning.md)
- [`--overwrite if-newer` opens a private folder that is older than the snapshot's](if-newer-opens-older-folder.md)
- [A restore that keeps a file's first name makes each other name a file of its own.](kept-first-name-splits-hard-links.md)
- [After a killed restore without root, the target folder keeps its owner's full access](killed-restore-leaves-target-unlocked.md)
- [A file was not restored if the snapshot had its temporary name too](leftover-part-file-breaks-restore.md)
- [Behind a symlink, a restore of over 50,000 hard-linked files failed](many-hard-links-behind-symlink-fail.md)
- [Restoring an early snapshot of `link/` replaced the link by a folder](old-snapshot-of-link-replaces-it.md)
- [`restore --overwrite never` opens a private folder, and with it the files that it keeps.](overwrite-never-opens-a-folder.md)
- [Without a journal, a power cut after a restore loses its symlinks](power-cut-loses-restored-symlinks.md)
- [A power cut undid `restore --delete` on an overlay](power-cut-undoes-deletes-on-an-overlay.md)
- [A restore did not try whether ß and ss are one name, and a dry run foretold no clash of names](restore-folds-more-than-case.md)
- [`restore-hosts --delete` deletes all the files of a job that it has just restored, and exits 0, if a later job saw an empty folder of the same name under their mount point.](restore-hosts-deletes-disk-for-stray-folder.md)
- [`restore-hosts` leaves out a disk that the earlier release saved, if a later job found a stray file under its mount point.](restore-hosts-drops-disk-of-earlier-release.md)
- [The mark of an interrupted restore stayed in the target after a later snapshot was restored](restore-mark-outlives-later-snapshot.md)
- [A power cut after a restore onto an overlay lost its symlinks](restore-onto-an-overlay-loses-symlinks.md)
- [`restore` replaced a disk in use](restore-replaces-a-disk-in-use.md)
- [`restore --dry-run` did not list changes of mode](restore-resets-modes-unannounced.md)
- [A restore strips the ACL of a file whose attributes the backup left out](restore-silent-on-attributes-left-out.md)
- [A restore opened a folder that the backup could not read to its group](restore-strips-acl-of-unread-folder.md)
- [A restored file gets `chattr` flags that it never had](restored-file-inherits-flags.md)
- [After a killed restore, made-up folders stayed at mode 700](resumed-restore-leaves-folder-closed.md)
- [Two folders of a snapshot were restored into one](two-folders-restored-into-one.md)
- [A restore installs another restore's unfinished file](two-restores-install-unfinished-file.md)
- [Without root, `restore --verify` says that a rightly restored file of mode 000 "differs from the snapshot", and exits 1.](verify-calls-closed-file-different.md)
- [`--verify` fails a file that `--overwrite` has kept](verify-fails-a-kept-file.md)
- [`--verify` fails right files if a hard-linked file moved during the backup](verify-fails-after-linked-file-moved.md)
- [`--verify` says that an intact hard link differs from the snapshot](verify-fails-kept-hard-link.md)

## internal/host/scan

- [A device that went away was saved as a short image](device-gone-saves-half-an-image.md)

## internal/host/script

- [An `after` script that asked at the terminal could hang, fail or stop the shell's job](after-cannot-always-borrow-the-terminal.md)
- [At a terminal, `after` lost a Ctrl-C, left the key off, or died of a hang-up](after-spoils-the-terminal.md)
- [An `after` script that hung could not be ended](after-that-hangs-cannot-be-ended.md)
- [The first Ctrl-C killed a job's `after` script](ctrl-c-kills-the-after-script.md)
- [A dump that asked for a password stayed stopped after `fg`](dump-that-asks-hangs-after-fg.md)

## internal/host/seed

- [Seed disks of the second release were suspected of counting as a complete set](old-seed-disks-count-as-complete.md)
- [`seed import` gives up the rest of a volume at one unreadable sector](seed-import-stops-at-a-bad-sector.md)
- [After two stopped exports, an archive refuses every later one](two-stopped-exports-close-the-archive.md)

## internal/kit

- [Of nodes that are added before any of them starts, the kit keeps only the last, so `kit rebuild-site` later writes folders under names that the nodes refuse](kit-forgets-nodes-added-together.md)
- [`node replace` refuses the address of a founding node that has been removed](kit-keeps-a-removed-nodes-address.md)
- [`node replace` dropped the node's settings](node-replace-drops-s3-and-settings.md)
- [When the old machines of a rebuilt site came back on, backups that were confirmed there were not copied, while every site said healthy](old-machines-return-beside-rebuilt-site.md)
- [`kit rebuild-site` dropped the `s3` section of a node](rebuild-drops-the-s3-section.md)
- [`kit rebuild-site` silently drops the racks of a site that has grown, and the loss of one rack then loses backups](rebuild-site-drops-racks.md)
- [`kit rebuild-site` without addresses writes folders only for the founders of a site that has grown, and says nothing of the other nodes](rebuild-site-leaves-out-added-nodes.md)
- [`kit rebuild-site` wrote folders under the wrong names for a site that had removed a node, and the nodes refused their own data](rebuild-site-renumbers-nodes.md)
- [`site add` that is run again with `--trash 30d` says "Added", and the site gets seven days](site-add-again-ignores-trash.md)

## internal/mesh/expiry

- [While one link is down, `site retire --force` retires the running site with the longest trash period, and its trash is lost](broken-link-ends-the-long-trash.md)
- [A snapshot that `hold` undeleted got no seven days, if a node crashed during the command](crash-in-hold-loses-the-reprieve.md)
- [A `forget` that moved to another site between its two calls could exit 0 and forget nothing](forget-exits-0-at-a-site-that-lacks-it.md)
- [A stolen administrator's profile could forget the floor's snapshots](forget-overrides-the-floor.md)
- [Expiry that never paused kept `gc` in its step `release`](gc-never-leaves-release.md)
- [`gc` waited for the upkeep of the catalog's logs](gc-waits-for-the-upkeep-of-logs.md)
- [`hold` exits 0 for a snapshot that the site knows to be lost at every site.](hold-confirms-lost-snapshot.md)
- [A snapshot that `hold` undeleted got no seven days](hold-gives-no-reprieve.md)
- [A confirmed hold vanished when its site was rolled back](hold-lost-on-rollback.md)
- [A `forget` that was stopped with Ctrl-C took effect later, over a confirmed `undelete`](interrupted-forget-takes-effect-later.md)
- [A policy locked what a cut-off site had made and forgotten before it](locking-policy-brings-back-older-forgotten.md)
- [The old machines of a rebuilt site say to stop them for good while they have the last copy, if a destroyed site had one too](old-machines-count-on-a-destroyed-site.md)
- [A rebuilt site's old machines say that other sites have all their snapshots while they hold the only copy of one in the trash](old-machines-dismissed-with-only-trash.md)
- [A rebuilt site's old machines took `forget` and refused `undelete`, and an `undelete` elsewhere failed although the snapshot then arrived](old-machines-forget-but-do-not-undelete.md)
- [A running site that could call the others, but not be called, was retired without `--force`](one-way-link-lets-a-running-site-be-retired.md)
- [A repeated `forget` said that the snapshot was unknown, although it had taken effect](repeated-forget-says-unknown.md)
- [A mesh administrator could end a site's long trash period by retiring that site](retire-ends-the-long-trash.md)
- [`site retire` said that nothing was lost, before it had the retired site's records](retire-missed-the-newest-records.md)
- [`site retire` without `--force` retires a healthy site if one link to it is down](retire-needs-no-force-across-a-broken-link.md)
- [`site retire` took a site for gone that was only waiting for its nodes](retire-takes-waiting-site-for-gone.md)
- [`site retire` without `--force` retires a site that is in contact, if its link is slow and busy](retire-without-force-on-slow-link.md)
- [While one link is down, `site retire --force` still retires the running site with the longest trash period if the site that hears it is retired too, and its trash is lost.](retired-witness-ends-the-long-trash.md)
- [A policy's old verdict hid a dataset's only whole snapshot](rollback-leaves-only-trash.md)
- [`site lost` is empty while a retired site that has returned still has the only copy of hundreds of snapshots, and stopping it as the runbook says loses them](site-lost-misses-unread-records.md)
- [Two retirements at once ended the long trash period](two-retirements-end-the-long-trash.md)
- [A confirmed undelete vanished when its site was retired](undelete-lost-on-retirement.md)
- [`hold --remove` said "Removed the hold" at a site that had not heard of it](unhold-of-unheard-hold.md)

## internal/mesh/gossip

- [A busy site was sent its backlog many times, and read it at a tenth of its pace](a-busy-site-is-sent-its-backlog-many-times.md)
- [A site that was slow to apply its log counted as out of contact](busy-site-counts-as-out-of-contact.md)
- [Fresh records between healthy sites waited for a returned site's backlog](fresh-records-wait-for-a-returned-sites-backlog.md)
- [`hold` says that no other site has heard of it, although one has, if the node that took the command has no route to the other sites](heard-hold-is-called-unheard.md)
- [A site that lost its data folders could save one backup twice](lost-data-folders-save-a-backup-twice.md)
- [Old machines that were running when their site was rebuilt say for ever that they must be kept running](old-machines-are-never-dismissed.md)
- [`ONLY THERE` and `seed export` count on a destroyed site while one of its nodes still runs](only-there-counts-on-a-site-with-one-node-left.md)
- [Over a full link of 150 kbit/s, sites reported that they had lost contact](slow-link-loses-contact.md)
- [A rebuild waited half a minute for its summary](summary-holds-up-a-rebuild.md)

## internal/mesh/replicate

- [`TestANodeIsRevokedByItsKeyAtASiteThatIsCutOffFromIt` failed by chance](added-node-is-used-before-it-runs.md)
- [A backlog on one link delayed the copies on all others](backlog-delays-copies-on-other-links.md)
- [A batch stayed on a slow link](batch-stays-on-a-slow-link.md)
- [A batch could store a chunk as a patch on another host's](batch-stores-patches-across-hosts.md)
- [A busy site was rebuilt at 120 snapshots a second](busy-site-is-rebuilt-too-slowly.md)
- [A file list that many hosts share crossed the link once for each of them](equal-manifests-cross-for-each-host.md)
- [At a full site, collection fills the last room and the reserve with other sites' file lists, and then frees nothing whatever is forgotten.](file-lists-wedge-a-full-site.md)
- [A transfer that began between two ticks opened no compressed files](first-fetch-after-a-pause-opens-nothing.md)
- [A gzip dump crossed the link whole each night if the host also had a frequent job](frequent-job-makes-dump-cross-whole.md)
- [Tonight's backup waited behind a batch of missed snapshots](fresh-snapshot-waits-behind-a-batch.md)
- [A site that took no copies promised to catch up in milliseconds, and downloaded data only to drop it](full-site-promises-catch-up.md)
- [A full site never takes the snapshot that would make room if its files compress well, so it stays behind and the policy expires nothing at any site.](full-site-refuses-compressible-replacement.md)
- [A full site showed a backlog of 32 KiB while it lacked 40 MB](full-site-understates-its-backlog.md)
- [A snapshot waited for a site whose transfers hung, although a healthy site had it](hung-site-holds-up-snapshot.md)
- [A `zstd` that hung at a sending site stopped its copies of compressed files for hours](hung-zstd-stops-copies.md)
- [A cap for the same hours in another zone silently replaced the first](limit-zone-replaces.md)
- [After its leader restarts, a site that takes no copies lets a second snapshot take the room of its own hosts.](new-leader-gives-away-the-kept-room.md)
- [A node that was cut from its leader denied its site's data](node-cut-from-leader-denies-its-sites-data.md)
- [Package tests fail by chance on a machine that is short of CPU](package-tests-fail-on-a-starved-machine.md)
- [A snapshot that no site could supply stayed hidden although its chunks had just come from a host](parked-snapshot-misses-new-chunks.md)
- [File lists crossed a link at full speed whatever its limit](plan-ignores-limit.md)
- [A site asked the same paused node for a file list up to three times in a row](plan-is-asked-of-one-paused-node-thrice.md)
- [On a link that dropped out now and then, a snapshot with a long file list never arrived](plan-never-arrives-flapping.md)
- [On a slow link a long file list was fetched again and again, and its snapshot never arrived](plan-never-arrives.md)
- [Other sites' file lists used up the room that a site keeps for its own hosts](plans-take-the-last-room.md)
- [A rebuilt site stayed short of its last twentieth](rebuilt-site-short-of-last-twentieth.md)
- [Sites that mended each other's damage ignored link limits](remains-ignore-link-limits.md)
- [A returning site fetched most of its backlog before tonight's snapshot](returning-site-fetches-history-before-tonight.md)
- [A host's second job of the night sent its first job to the end of a backlog](second-job-sends-first-behind-backlog.md)
- [A full site spends its hosts' kept room on a copy for which nothing is freed, and then refuses their backups](shared-data-takes-kept-room.md)
- [Over 150 kbit/s, `status` called a busy link unreachable for some seconds at a time](slow-link-is-called-unreachable.md)
- [After its nodes had stalled, a full site did not take the snapshot that would make room](stalls-keep-a-full-site-behind.md)
- [A test of pushes failed once under the race detector](test-of-pushes-fails-now-and-then.md)
- [Two tests fail on a machine with twenty times more work than cores](two-tests-fail-at-a-load-of-600.md)

## internal/mesh/retention

- [After an intended change in its second backup, a dataset never had a good snapshot again](accepted-rewrite-disarms-guard.md)
- [A site without the data let the floor's trash go](branch-lets-the-floors-trash-go.md)
- [When a wrong date came round, a policy expired the honest dailies made since](clock-ahead-collapses-dailies.md)
- [Nightly backups at a cut-off site with a slow clock counted as one day](clock-behind-collapses-dailies.md)
- [If all clocks jumped ahead, `--keep-within` expired recent imports](clock-jump-expires-imports.md)
- [A clone's first backups expired the original's, and so did all backups of a clone with equal IDs](clones-first-backups-expire-the-original.md)
- [After one night of double the size, backups were no longer checked for rewriting](doubled-night-disarms-guard.md)
- [Dry runs kept what would go](dry-runs-keep-what-will-go.md)
- [A policy that was corrected during a cut was replaced by the earlier, shorter one](earlier-policy-wins-after-cut.md)
- [A change of policy that failed over came back when the first site woke](failed-over-policy-change-returns.md)
- [A floor that was turned on at a cut-off site stayed off](floor-turned-on-stays-off.md)
- [A stolen administrator's profile could forget the floor's snapshots](forget-overrides-the-floor.md)
- [Forgetting a job's newest snapshots widened the floor's gap](forgotten-newest-widens-the-floors-gap.md)
- [No policy ran anywhere while the first site was full in a rebuild](full-rebuilding-first-site-stops-policies.md)
- [A full site never takes the snapshot that would make room if its files compress well, so it stays behind and the policy expires nothing at any site.](full-site-refuses-compressible-replacement.md)
- [A site that was filled by what a policy kept stayed full, and no site expired anything again](full-site-stops-expiry.md)
- [During an upgrade a job expired nothing, and the report did not say so](half-upgrade-stops-a-jobs-expiry.md)
- [Ransomware that a backup caught half way was never flagged](half-way-ransomware-unflagged.md)
- [A hold on hosts let released snapshots go](hold-on-hosts-lets-released-snapshots-go.md)
- [An import aged the backups of a job that had stopped](import-ages-a-stopped-job.md)
- [Empty imported snapshots displaced the good ones](imports-escape-guard.md)
- [An interrupted `policy floor --off` undid a later `--on`](interrupted-floor-off-beats-a-later-on.md)
- [`--keep-last` dropped recent backups that were dated a few minutes behind](keep-last-drops-recent-backups-dated-behind.md)
- [A nightly backup that sometimes ended after midnight lost those nights](late-finish-loses-a-daily.md)
- [Good history that is imported after an encrypted backup is expired in favour of the encrypted ones.](late-import-gives-way-to-ransomware.md)
- [The last good import expired if the host had made a backup before the import](late-import-loses-kept-snapshot.md)
- [A stopped job lost its weekly snapshots when its last backup arrived late](late-last-backup-ages-the-floor.md)
- [A confirmed change to a policy was dropped for an earlier one from a busier site](later-policy-change-lost.md)
- [A job stops expiring if its users edit Word files and another file is sometimes locked](locked-file-and-edits-stop-expiry.md)
- [A policy expires nothing of a host that has another unreadable file each night, and now and then deletes a tenth of its data](locked-files-stop-expiry.md)
- [Two jobs with long lists of paths expired each other](long-path-lists-displace-each-other.md)
- [If a source that held an unreadable file goes missing, a policy expires every snapshot that has the source, for partial ones that have none of it.](lost-source-passes-for-no-worse.md)
- [After an upgrade, no policy ever expires the old snapshots of a large folder from which something was excluded.](old-excludes-never-expire.md)
- [After an upgrade, a policy still expires every old snapshot of one long list for those of another, if the lists came from `find`.](old-find-lists-displace-each-other.md)
- [After an upgrade, a policy expires every old snapshot of a long list for new backups that have none of its files.](old-list-gives-way-to-new-backup.md)
- [After one old import every backup was flagged, and a real attack then displaced them all](one-import-flags-every-backup.md)
- [Only the first keeper applied age limits](only-the-first-keeper-applies-limits.md)
- [On a host with one unreadable file, flagged snapshots displaced the good ones](partial-host-unprotected.md)
- [Of a policy that was changed at two sites while they were apart, the shorter version expires and frees what the longer one keeps.](policy-changed-apart-expires-during-cut.md)
- [After a rebuild, a policy kept an undeleted snapshot on which a later one builds](policy-keeps-late-parent.md)
- [A full site never takes the small snapshot that would replace a large one if the large one's last backup changed nothing](quiet-night-wedges-a-full-site.md)
- [The steps after ransomware removed a legal hold](ransomware-steps-remove-a-legal-hold.md)
- [When the site that runs the policies is rebuilt, it expires the last good import, which it had kept, for encrypted backups.](rebuild-expires-late-import.md)
- [An empty backup at a site that did not know the dataset counted as good](rebuilt-site-misses-shrunken.md)
- [Repeated holds jammed selections](repeated-holds-jam-selections.md)
- ["Retired" had several definitions](retired-has-two-definitions.md)
- [A policy, and a `forget` at a cut-off site that is retired before it returns, together empty a dataset, and all of its snapshots are freed.](retired-sites-forget-empties-dataset.md)
- [A retirement ended a later machine's imports](retirement-ends-a-later-machines-imports.md)
- [On a host that is always partial, a policy expired every snapshot with a small folder that became unreadable too](second-unreadable-folder-expires.md)
- [Of two changes to one quota, link limit or zone that were made while sites were apart, one was dropped without a word](setting-changed-apart-is-dropped.md)
- [Ransomware that worked slowly on files which never compressed, and left them looking edited or replaced, was not noticed, and a policy expired every good snapshot](slow-attack-keeps-name-and-header.md)
- [Ransomware that encrypts a twentieth of the files between backups is never flagged, and a policy expires every good snapshot.](slow-ransomware-unflagged.md)
- [On a host whose backups are always partial, nights that miss a whole source push all but one of the fuller snapshots into the trash.](smaller-partial-takes-slots.md)
- [A test took a snapshot that was freed already for one that had not expired](test-took-a-freed-snapshot-for-a-live-one.md)
- [Thinning an imported history made good backups count as shrunken](thinned-imports-let-ruined-push-out-good.md)
- [A backup that could not be compared counted as good](uncompared-ransomware-passes-for-judged.md)
- [The last copy of an unreadable file expires if its disk was missing the night before](unreadable-file-expires-after-empty-night.md)
- [Forgetting a stopped job's newest snapshots again and again freed all but its first](weekly-forgets-unravel-a-stopped-job.md)

## internal/mesh/schedule

- [Objects that had wholly crossed to a second site were lost with the first](crossed-objects-die-with-their-site.md)
- [The estimate of a catch-up counted links to sites that did not have the data](eta-ignores-who-has-the-data.md)
- [If a job's newest snapshot is forgotten while a site catches up, the newest that is kept is fetched as mere history.](forgotten-newest-demotes-the-next.md)
- [Tonight's snapshot waited behind the file lists of a backlog](fresh-waits-behind-plans.md)
- [A site whose transfers hang held up the others' history](hung-site-holds-up-history.md)
- [A `zstd` that hung at a sending site stopped its copies of compressed files for hours](hung-zstd-stops-copies.md)
- [When the very newest snapshot was out of reach, the newest that could be had was fetched as history](newest-in-reach-comes-last.md)
- [A newest snapshot waited for an older one on a slow link, although it had arrived over a fast one](newest-waits-for-slow-site.md)
- [Compressed files crossed a slow link whole, although opening them would have been quicker](opening-is-given-up-too-soon.md)
- [On a slow link a long file list was fetched again and again, and its snapshot never arrived](plan-never-arrives.md)
- [A file list stayed on a very slow link although a fast site had come to hold the snapshot](plan-stays-on-slow-link.md)
- [Sites that mended each other's damage ignored link limits](remains-ignore-link-limits.md)
- [A host's second job of the night sent its first job to the end of a backlog](second-job-sends-first-behind-backlog.md)
- [A snapshot that a seed disk had brought whole stayed hidden until a slow link had sent data that the site had](seeded-snapshot-waits-for-link.md)
- [After `seed import` has brought its trash, a rebuilt site goes on fetching that over the link, and stays unhealthy](seeded-trash-still-crosses-the-link.md)
- [Small superseded snapshots went before the newest](superseded-snapshots-go-before-the-newest.md)
- [A fast link that had carried nothing yet took nothing over from a very slow one](unused-fast-link-takes-nothing-over.md)

## internal/mesh/surplus

- [A site dropped its surplus copy although the data had rotted at every keeper](branch-drops-what-has-rotted-at-all-keepers.md)
- [A branch dropped its copy while the only keeper had no spare](only-keeper-answers-without-a-spare.md)
- [Some waits had no bound, or held what others needed](unbounded-waits.md)

## internal/mesh/wan

- [A catch-up did not make way for other traffic on a link with shallow buffers](backlog-crowds-shallow-link.md)
- [A snapshot waited for a site whose transfers hung, although a healthy site had it](hung-site-holds-up-snapshot.md)
- [A site asked the same paused node for a file list up to three times in a row](plan-is-asked-of-one-paused-node-thrice.md)
- [Old machines that kept running stop the copying of a rebuilt site's backups, if their DNS names now lead to the new ones](running-old-machines-behind-moved-names.md)
- [Over 150 kbit/s a catch-up lost contact through its own traffic, and sent its data several times](slow-catch-up-sends-thrice.md)
- [Over 150 kbit/s, `status` called a busy link unreachable for some seconds at a time](slow-link-is-called-unreachable.md)

## internal/node

- [A node with a disk mounted at `shards/` could not start afresh](mounted-shards-cannot-be-set-aside.md)

## internal/observe/console

- [The backlog toward a dead site showed as none](console-backlog-to-dead-site.md)
- [The console said "in the trash" of a snapshot that the site had given up](console-released-is-in-the-trash.md)
- [The table of links repeated a site's backlog on each link](console-repeats-a-backlog.md)
- [A search for `s3://NAME` found nothing](console-search-misses-a-bucket.md)
- [The console said "passed" after the latest test restore failed](console-test-restore-says-passed.md)

## internal/observe/report

- [A bucket was "held at" sites that lacked its newest writes](bucket-held-at-sites-that-lag.md)
- [A bucket hid a job that had never run](bucket-hides-a-job-that-never-ran.md)
- [The console and the metrics counted copies at a site without a majority](console-counts-site-without-majority.md)
- [The Hosts page was wrong in four ways](console-hosts.md)
- [The console and the metrics missed `missing_copies` at a full site](console-ignores-full-site.md)
- [Snapshots whose paths hold a date never expired, and nothing said so](dated-paths-never-expire.md)
- [An ended failure could return when its site was retired](ended-failure-returns-after-a-quick-retirement.md)
- [The evidence forgot a stopped dataset](evidence-forgets-a-stopped-dataset.md)
- [The evidence counted missed nights for a job every 36 hours](evidence-misses-nights-of-a-job-every-36-hours.md)
- [During an upgrade a job expired nothing, and the report did not say so](half-upgrade-stops-a-jobs-expiry.md)
- [A job that was removed and later set again was never late](job-written-off-for-good.md)
- [A stopped job was never late once another job's wildcard matched a new name](new-name-hides-stopped-job.md)
- [An old expectation hid a job's missed nights](old-expectation-hides-a-jobs-missed-nights.md)
- [A snapshot from before a rollback ended a later failure](old-snapshot-ends-failure-after-rollback.md)
- [A host whose wildcard matched one more name for two backups is reported `late` for days afterwards, although it misses no backup.](passing-name-makes-host-late.md)
- [A job that has stopped is no longer `late` once a policy has thinned the other job of its dataset.](policy-hides-stopped-job.md)
- [A renamed match of a wildcard made a host late](renamed-match-makes-a-host-late.md)
- [`report` called a lost bucket held at the site that was asked](report-calls-lost-bucket-fine.md)
- [The report said that a site held a bucket of which it had nothing](report-counts-an-empty-site-as-a-buckets-holder.md)
- [The report forgot a stopped dataset once a limit had emptied it](report-forgets-a-freed-dataset.md)
- [A job that had stopped was `late` for one morning only](report-forgets-stopped-job.md)
- [`restore-hosts` left out last night's job if another had run 256 times since](restore-hosts-busy-job-hides-other.md)
- [`report` hid a stopped job if another used the same list file](reused-list-hides-a-stopped-job.md)
- [A revoked host was never late](revoked-host-was-never-late.md)

## internal/observe/status

- [A site without working disks is called full](missing-disks-called-full.md)
- [`status` shows nothing under `ONLY THERE` for the site that has the last copy, if a destroyed site had one too](only-there-counts-on-a-destroyed-site.md)
- [`status` shows a site in contact with nothing under `ONLY THERE` while hundreds of snapshots are only there, and wiping it as the manual allows loses them](only-there-misses-unread-records.md)
- [A server's port could still be taken when `Serve` had returned](port-still-taken-after-serve.md)
- [A node that could not catch up showed the status, the metrics and the console's overviews to a revoked operator](revoked-operator-at-node-that-cannot-catch-up.md)
- [It was called safe to stop a node, although backups would then fail](safe-to-stop-beside-a-failing-disk.md)
- [`status` gave no answer while a site's transfers hung](status-waits-for-hung-replication.md)
- [The check before a wipe counted on a copy that a branch was about to drop](wipe-check-counts-a-copy-that-will-be-dropped.md)

## internal/observe/testrestore

- [The names of damaged files were shown to viewers, and lay unencrypted in every data folder](damage-leaks-file-names.md)
- [A test restore took a dropped copy for lost data](test-restore-takes-a-dropped-copy-for-damage.md)

## internal/offline

- [`latest` on a full site's disks overlooked its last copy of a job](disks-hide-a-full-sites-last-copy.md)

## internal/redact

- [What a failed hook said, with its file names, was in plain text in every node's data folder](failed-hook-puts-file-names-on-the-disks.md)
- [A viewer read a host's file names in `report` and `snapshots`](viewer-reads-names-that-a-glob-matched.md)

## internal/rpc

- [A commit that was sent into a cut line became `latest` after the next backup](commit-sent-into-a-cut-becomes-latest.md)
- [An interrupted backup became `latest` when a paused node woke](interrupted-backup-becomes-latest.md)
- [An interrupted `credential revoke`, `node drain` or `disk remove` undid a later command](interrupted-command-undoes-a-later-one.md)
- [After a failover from a stalled site, the first try was committed late and became `latest`](late-first-try-beats-the-failover.md)
- [A server's port could still be taken when `Serve` had returned](port-still-taken-after-serve.md)
- [Test restores, and calls of `runs` during a cut, stopped backups and restores](reports-stop-backups.md)
- [Over 150 kbit/s a catch-up lost contact through its own traffic, and sent its data several times](slow-catch-up-sends-thrice.md)
- [A few dozen slow or frozen hosts stopped a whole site](slow-hosts-stop-the-site.md)
- [Restores behind one slow line gave up](slow-restores-on-one-line-give-up.md)
- [An S3 download that was read at a few kB a second was cut off after a minute](steady-slow-download-is-cut-off.md)
- [Some waits had no bound, or held what others needed](unbounded-waits.md)

## internal/s3

- [A write that was sent into a cut undid a later one](abandoned-put-replaced-a-later-one.md)
- [One host's batch deletes cut off other hosts' uploads while memory was free](batch-deletes-cut-off-other-hosts-uploads.md)
- [The buckets' `TestConformance` failed by chance](conformance-test-wrote-at-a-node-that-lagged.md)
- [A copy of an object onto itself undid a confirmed PUT](copy-onto-itself-undid-a-put.md)
- [A client whose clock was set right lost to its own earlier write](corrected-clock-made-a-write-lose.md)
- [A node that lagged answered S3 with 503, though its site could serve](lagging-node-answers-s3-with-503.md)
- [A connection's late first request hid the delay of its next](late-first-request-hid-the-next-delay.md)
- [`mc mirror --preserve` exited 0 and copied nothing](mc-preserve-copies-nothing.md)
- [A node that relayed a GET changed the case of its metadata's names](relayed-get-renames-metadata.md)
- [`TestStalledClientIsDropped` failed by chance](s3-test-counted-before-its-handler-ended.md)
- [The answer to a slow copy named no version](slow-copy-has-no-version-id.md)
- [A few dozen slow or frozen hosts stopped a whole site](slow-hosts-stop-the-site.md)

## internal/site/consensus

- [A backlog of records buried a slow leader](a-backlog-of-records-buries-a-slow-leader.md)
- [A restart of a whole site waited for the node that lagged most](cold-start-waits-for-a-laggard.md)
- [Rot in `consensus/` ended the node with a Go panic](damaged-consensus-file-panics.md)
- [Empty founders started a grown site afresh](empty-founders-reset-a-grown-site.md)
- [A rebuilt site loses its new backups if one node's disk is lost while the machines that the rebuild left out are running](empty-rebuilt-node-joins-old-machines.md)
- [A site of five that has restarted with four voters needs all four after another power cut.](four-voters-need-all-four.md)
- [A node that lagged behind the log held up every host that picked it](lagging-node-holds-up-backups.md)
- [A leader stands still for seconds when a node returns](leader-stalls-when-a-node-returns.md)
- [A site of three stops when its leader is restarted, if a firewall drops one follower's new outgoing connections](leader-that-cannot-call-drops-its-last-voter.md)
- [Most backups hang at a site that calls itself healthy, if the network loses one node's largest packets](lost-jumbo-frames-hang-backups.md)
- [A new node applied its site's whole history, and took minutes to catch up](new-node-replays-the-whole-log.md)
- [A node that was cut from its leader denied its site's data](node-cut-from-leader-denies-its-sites-data.md)
- [A node that was removed before it had joined could still join](node-removed-before-it-joined-still-joins.md)
- [A node that can't call its peers counts as up, so `status` says healthy and safe to stop a node, and stopping one stops the site](node-that-cannot-call-counts-as-up.md)
- [A site that was rolled back loses its new backups if nodes that were added after the copy start first](nodes-added-after-the-copy-undo-a-rollback.md)
- [A node without a vote that could call only the leader passed for healthy](non-voter-that-cannot-call-passes-for-healthy.md)
- [The old machines of a rebuilt site give up its last backups if their DNS names now lead to the new ones](old-machines-behind-moved-names-drop-data.md)
- [Package tests fail by chance on a machine that is short of CPU](package-tests-fail-on-a-starved-machine.md)
- [After a power cut while an empty node catches up, the site waits for disks that were replaced long ago, and refuses the `node recover` that it asks for](power-cut-during-join-stops-the-site.md)
- [After a power cut, one dead node of five kept the whole site down](power-cut-waits-for-every-voter.md)
- [A rebuild that changes no address shuts out the added nodes that the kit does not know, all but the first, and can leave the site without a leader.](rebuild-in-place-shuts-out-added-nodes.md)
- [After the founders were rebuilt empty at their addresses, the first added node and the later ones disagreed on what they were](rebuild-in-place-splits-the-added-nodes.md)
- [A refused change of format kept an old program from starting](refused-format-keeps-an-old-node-out.md)
- [`node remove` while another node is drained leaves a site with two nodes for its data, and every backup with one spare](remove-beside-drain-leaves-two-nodes.md)
- [A replacement machine inherited the drain of the one that it replaced](replacement-inherits-draining.md)
- [If a rebuilt site keeps one of its addresses, its returning old machines set their data aside, and the backups that only they have are never copied](reused-address-strands-old-machines.md)
- [A revoked administrator could restart a site whose survivors had the revocation only in their logs](revocation-in-unapplied-log-at-recover.md)
- [A revoked administrator restarts a site from a node that missed the revocation, restores files, and discards the backups confirmed since](revoked-admin-recovers-the-site.md)
- [A site that was rolled back past a `node recover` loses its new backups when a disk with the recovered history returns](rollback-past-a-recovery-is-undone.md)
- [A node served a state with a hole in it](rotten-table-list-hides-confirmed-snapshots.md)
- [One rotten bit at one node let a collection free live data at all nodes](rotten-table-list-lets-gc-free-live-data.md)
- [A backup or restore waits without end at a site whose storage has stalled, although another site is healthy.](stalled-site-is-never-left.md)
- [An empty node hid what its site was waiting for](status-hides-the-remedy.md)
- [`status` does not show the old machines that wait behind a rebuilt site's DNS names](status-omits-old-machines-behind-moved-names.md)
- [Three nodes down stopped a site of seven or eight](three-down-stop-a-site-of-eight.md)
- [Two `node drain` commands at the same moment leave a site with two nodes, and new backups with one spare](two-drains-at-once-leave-two-nodes.md)
- [A site of three stopped for good when one node restarted while another was away](two-restarts-stop-a-site.md)
- [Two tests fail on a machine with twenty times more work than cores](two-tests-fail-at-a-load-of-600.md)
- [A time that could not be stored made a proposal panic](unstorable-time-panics-a-proposal.md)

## internal/site/headroom

- [Rot in `consensus/` ended the node with a Go panic](damaged-consensus-file-panics.md)
- [A sync that failed for lack of space ended the node with a Go panic](full-thin-disk-panics-the-node.md)

## internal/site/keeper

- [A cut-off site read all reused data at each commit](cut-off-site-reads-all-that-it-reuses.md)

## internal/site/packtable

- [While one snapshot's file list is lost at every site, a site frees none of the packs whose users it can't tell.](lost-manifest-stops-upgraded-site.md)

## internal/site/pin

- [A brief backup that was interrupted went unrecorded](interrupted-backup-goes-unrecorded.md)
- [A renewal that crossed its backup's commit stopped all collection for half a minute](late-renewal-stops-collection.md)
- [A leader that woke from a pause revoked pins that nobody could have renewed](paused-leader-ends-every-lease.md)

## internal/site/repair

- [Two nodes that could not reach each other made the site rewrite its data without end](broken-link-rewrites-for-ever.md)
- [A dead disk and two bad pages at different places halted a site that had every byte](dead-disk-and-two-rotten-pages-halt-the-site.md)
- [A dead disk that was still listed kept damage elsewhere from being fetched again](dead-disk-kept-damage-from-being-fetched.md)
- [A dead node of seven to eleven was never rebuilt, and could not be removed](dead-node-is-never-rebuilt.md)
- [A disk's folder that goes while the node looks at it is made again, empty](disk-that-goes-during-a-look-is-made-again.md)
- [A drain ended while unreadable packs needed the node's disk](drain-beside-dead-nodes.md)
- [A drain ended before the node had read a disk that had returned](drain-ends-before-a-returning-disk-is-read.md)
- [A drain that could not fit filled the site](drain-fills-the-site.md)
- [A drained node took the last shards of a lost snapshot away](drained-node-takes-the-remains-away.md)
- [A rollback of the data folders lost what a collection had rewritten](early-audit-stops-search-of-orphans.md)
- [Equal nodes in equal racks filled unevenly](equal-nodes-in-racks-fill-unevenly.md)
- [As a site filled, its newest backups went into one rack](filling-site-puts-backups-in-one-rack.md)
- [A full data folder cost a backup its third copy](full-data-folder-costs-a-copy.md)
- [A rollback loses older backups if the first nodes are short of room and the added ones start late](full-node-drops-shards-after-a-rollback.md)
- [A full site never repaired a rotten shard](full-site-does-not-repair.md)
- [A nearly full site did not refill a new disk, and then lost backups with a rack](full-site-never-refills-replaced-node.md)
- [After `node add`, `status` stops saying full before the site takes backups](full-site-refuses-while-shards-move.md)
- [After its full node was restarted, a site of three refused every backup and said that it was not full](full-site-says-not-full-after-restart.md)
- [The last backups of a filling site got only one spare, and kept it](last-data-survives-one-node.md)
- [A full site stayed full after `node add`](new-node-does-not-relieve-full-site.md)
- [A site of four with one full node refuses every backup once another node has had no working disk for a minute, while `status` says that the site is not full.](one-full-node-and-one-dead-disk-stop-backups.md)
- [A site of four with one full node refused every backup once another had been down for a minute](one-full-node-and-one-down-stop-backups.md)
- [With one node down for a minute, repair filled a site that was two thirds full](one-node-down-fills-the-site.md)
- [Package tests fail by chance on a machine that is short of CPU](package-tests-fail-on-a-starved-machine.md)
- [A recovery to an older state lost the backups that repair had moved](repair-before-a-recovery-loses-older-backups.md)
- [Repair filled one node well beyond the others](repair-filled-one-node-first.md)
- [Stopping a full node let in data that could never get its second spare](restart-of-full-node-leaves-site-unhealthy.md)
- [A rollback loses older backups if the nodes that were added after the copy start late](rollback-drops-shards-before-added-nodes-start.md)
- [A scrub that had skipped shards was reported as finished](scrub-skips-in-silence.md)
- [A rack that was off for 20 s filled the site](short-rack-outage-fills-the-site.md)
- [A site with a smaller node filled up with no forecast or alert](site-fills-with-no-forecast-or-alert.md)
- [For a moment after a disk had gone, `status` counted its shards as spares](status-counts-a-disk-that-has-gone.md)
- [`status` did not name the shards that a node had set aside and could not link](status-hid-shards-that-were-set-aside.md)
- [A site of three refused backups after something else had filled one node's disk](stranger-on-one-disk-stopped-backups.md)
- [Three nodes down stopped a site of seven or eight](three-down-stop-a-site-of-eight.md)

## internal/site/shard

- [A disk that was added made its node drop the first one](added-disk-displaces-the-first.md)
- [Nodes whose added disks were full confirmed backups into their data folders](backup-confirmed-in-data-folders-only.md)
- [The conversion dropped its copies if the old disk went away](conversion-drops-its-copies.md)
- [A backup that was confirmed just after a crash was lost in a power cut](crash-then-power-cut-loses-a-backup.md)
- [A node noticed a change through a hard link only at its next start or scrub](damage-through-a-hard-link-is-found-late.md)
- [A disk whose file system had died was shown as ok](dead-ext4-disk-stays-ok.md)
- [A node that started afresh forgot a disk that it was removing](disk-being-removed-is-forgotten-afresh.md)
- [`disk remove` does not finish on a node without a flash buffer for as long as backups keep coming](disk-never-drains-while-backups-run.md)
- [A disk's folder that goes while the node looks at it is made again, empty](disk-that-goes-during-a-look-is-made-again.md)
- [`disk remove` did not finish on a disk with a rotten page](disk-with-rot-never-drains.md)
- [A disk that was drained and taken out stayed `missing`](drained-disk-stays-missing.md)
- [Collection filled a small added disk](gc-fills-a-small-added-disk.md)
- [One disk whose writes hung was shown as ok, and stopped repair](hung-disk-stops-repair.md)
- [A disk whose file system stops answering is shown as `failed`, but its shards still count as spares and are never rebuilt, and the site says healthy.](hung-mount-still-counts-as-a-spare.md)
- [After `kit rebuild-site`, a mount point was taken for a new disk](late-mount-is-taken-for-a-new-disk.md)
- [A node that had lost its data folder made the folder of a disk that was not mounted](lost-data-folder-makes-unmounted-disk.md)
- [With `disks.json` lost, an unmounted disk was taken for new](lost-list-of-disks-makes-them-new.md)
- [A real bad sector cost a whole shard](medium-error-is-no-bad-sector.md)
- [A new disk in the place of one that was emptied was never used](new-disk-after-remove-is-never-used.md)
- [A node that started afresh forgot the disks that `disk add` had given it](node-that-starts-afresh-forgets-added-disks.md)
- [A node that started afresh in a moved data folder had no disk](node-that-starts-afresh-in-a-moved-folder-has-no-disk.md)
- [A site of three refused backups if other files had filled a node's disk and left most of its reserve](other-files-leave-the-reserve.md)
- [A site that is rebuilt on its surviving disks with empty data folders fills up and stays rebuilding, and `status` gives no remedy that frees them](rebuild-on-old-disks-never-ends.md)
- [After a recovery, nodes without `--disk` set aside shards that older backups need](recovery-sets-aside-shards-that-it-needs.md)
- [A replaced disk that belonged to root was never used, and `status` said to wait](replaced-disk-never-used.md)
- [A site of three refuses backups after a node restarts whose disk other files have nearly filled](restart-forgets-who-filled-the-disk.md)
- [Rot in a page of checksums made repair give up intact data](rot-in-different-pages-loses-data.md)
- [A scrub that had skipped shards was reported as finished](scrub-skips-in-silence.md)
- [The look for rot under a small backup read only one copy](small-backup-confirmed-on-rotten-parity.md)
- [A mount that had already stalled kept its node from starting](stalled-mount-kept-node-from-starting.md)
- [`status` did not name the shards that a node had set aside and could not link](status-hid-shards-that-were-set-aside.md)
- [A site of three refused backups after something else had filled one node's disk](stranger-on-one-disk-stopped-backups.md)
- [An upgraded node forgot its old disk if that was not mounted](upgrade-forgets-unmounted-shards.md)
- [An upgraded site that first started without its flash deleted its shards](upgrade-on-unmounted-flash-deletes-shards.md)
- [An old disk that was mounted late at an upgrade counted as empty for good](upgrade-takes-old-disk-for-empty.md)

## internal/site/statecopy

- [Many commits at once kept a small site's disks saving the state](crowd-keeps-disks-saving-the-state.md)
- [A site that confirmed no change called itself healthy](healthy-site-confirms-no-change.md)
- [A lock was confirmed although no disk had it](lock-confirmed-with-no-copy-on-disks.md)
- [A lock was confirmed although only one disk had it](lock-confirmed-with-one-copy-on-disks.md)
- [The newest copies of a site's state could share a rack](newest-state-copies-share-a-rack.md)
- [A backup was confirmed, and old shards were deleted, while the new shards were only on flash](shards-only-on-flash-counted-as-on-disks.md)
- [Three full disks stopped every backup at a site of nine](three-full-disks-stop-a-large-site.md)
- [A wrong clock could bring a site back to an earlier lineage](wrong-clock-brings-back-an-earlier-lineage.md)

## internal/site/statefile

- [A site came back healthy from a damaged copy of its catalog](damaged-catalog-comes-back-healthy.md)

## internal/site/store

- [A bad sector in a node's index was never mended](bad-sector-stays-in-the-index.md)
- [Collection could drop the good copy of a chunk and keep a rotten one](collection-keeps-the-rotten-duplicate.md)
- [Copies took all the room of a site with a smaller node](copies-fill-site-with-a-smaller-node.md)
- [A tree with large attributes in every folder could not be backed up](large-attributes-fail-the-backup.md)
- [A snapshot of files with large attributes never reached a site that missed its backup](large-attributes-never-arrive.md)
- [One snapshot of files with large attributes stopped collection](large-attributes-stop-gc.md)
- [A host could not restore its own files with large attributes](large-attributes-unrestorable-by-host.md)
- [A node that had just started said that the site's data was gone](new-node-calls-data-lost.md)
- [Stopping a full node let in data that could never get its second spare](restart-of-full-node-leaves-site-unhealthy.md)
- [After a rollback, a site listed a snapshot whose data it lacked](skewed-rollback-lists-unrestorable.md)
- [The look for rot under a small backup read only one copy](small-backup-confirmed-on-rotten-parity.md)

## internal/site/stripe

- [A frame whose pages were all there was given up after 256 guesses](intact-frame-given-up-after-256-guesses.md)
- [Rot in a page of checksums made repair give up intact data](rot-in-different-pages-loses-data.md)

## internal/snapshots/catalog

- [A retired site gives up snapshots that its new policy keeps, if a link came back for a moment before it returned](brief-contact-hides-expiry-from-changed-policy.md)
- [After all sites were rolled back, a checkpoint freed a dataset's last whole snapshot](checkpoint-frees-last-snapshot.md)
- [A retired site frees the last copies of snapshots that its own policy keeps, if the others have freed a thousand snapshots before it returns](checkpoint-hides-expiry-from-changed-policy.md)
- [A checkpoint stalled a rebuilt site for minutes](checkpoint-stalls-a-rebuilt-site.md)
- [A clock that was far ahead lengthened a lock beyond the longest lock](clock-ahead-lengthens-a-lock.md)
- [An edit at a cut-off site still lets its backups escape a lock that the policy once had](edit-made-apart-escapes-a-lock-that-is-set-again.md)
- [An edit of a policy at a cut-off site let its backups escape the policy's lock](edit-made-apart-escapes-a-policys-lock.md)
- [Releasing a long history took time by the square of its length, and stopped the site](emptying-long-history-stops-the-site.md)
- [An expiry waited for as long as a later snapshot of its dataset was lost](expiry-waits-for-a-lost-snapshot.md)
- [A policy's expiry could wait for ever](expiry-waits-for-ever.md)
- [A fifth grave loss dropped a good snapshot](fifth-grave-loss-drops-a-good-snapshot.md)
- [Forgetting one snapshot made a full site free its last copy of the job](forget-frees-a-full-sites-last-copy.md)
- [A full site freed its last copy of a job between a `forget` and the next backup](forget-then-backup-frees-last-copy.md)
- [Forgetting a job's newest snapshots widened the floor's gap](forgotten-newest-widens-the-floors-gap.md)
- [Freeing a history that several sites had written stalled the site](freeing-a-braided-history-stalls-the-site.md)
- [A full site freed its last copy of a job for one that was already forgotten](full-site-drops-last-copy-for-a-forgotten-one.md)
- [A full site gave up its newest copies of a job, and kept only the first](full-site-keeps-only-the-first-backup.md)
- [A site that was filled by what a policy kept stayed full, and no site expired anything again](full-site-stops-expiry.md)
- [Three gaps in holds by reason](gaps-in-holds-by-reason.md)
- [Two healthy sites listed different snapshots for ever](half-read-catalog-hides-snapshots-for-ever.md)
- [A site was unhealthy for a snapshot in the trash that it had never had](held-on-its-way-counts-as-lost.md)
- [A site that had restarted refused every hold and undelete while another site was away](hold-refused-at-restarted-site.md)
- [Removing a large locking policy left a cut-off site's backups unlocked](large-removed-policy-locks-no-late-backup.md)
- [A lock that was taken off again after a rollback locked older backups](lock-taken-off-twice-locks-after-a-rollback.md)
- [A snapshot that a lock had undeleted did not get its seven days](lock-undeletes-without-reprieve.md)
- [A locked snapshot that was damaged at two sites kept a third rebuilding](locked-lost-snapshot-keeps-a-site-rebuilding.md)
- [A policy locked what a cut-off site had made and forgotten before it](locking-policy-brings-back-older-forgotten.md)
- [After a large `forget`, `trash` listed snapshots twice](long-trash-lists-snapshots-twice.md)
- [A site that had lost a copy from outside a fence freed nothing](lost-copy-outside-a-fence-stops-collection.md)
- [A site that had lost trash from outside a fence stayed unhealthy](lost-trash-outside-a-fence-keeps-a-site-unhealthy.md)
- [A missed confirmation made two snapshots that were called siblings](missed-confirmation-makes-siblings.md)
- [After all sites were rolled back, a new site's records left a dataset with no snapshot](newcomer-takes-last-snapshot.md)
- [The old machines of a rebuilt site say to stop them for good while they have the last copy, if a destroyed site had one too](old-machines-count-on-a-destroyed-site.md)
- [A rebuilt site's old machines say that other sites have all their snapshots while they hold the only copy of one in the trash](old-machines-dismissed-with-only-trash.md)
- [A backup of another job stood in for a lost replacement](other-job-stands-in-for-lost-replacement.md)
- [Two backups that overlapped at one site were called siblings](overlapping-jobs-called-siblings.md)
- [Of a policy that was changed at two sites while they were apart, the shorter version expires and frees what the longer one keeps.](policy-changed-apart-expires-during-cut.md)
- [A policy that was set apart locked for longer than the longest lock](policy-lock-exceeds-longest-lock.md)
- [Removing a locking policy on both sides of a cut locked a later backup](policy-removed-on-both-sides-locks.md)
- [Once a site that came by `site add` has been rebuilt, nothing in its long trash can be undeleted, although `trash` says 90 days](rebuilt-added-site-cannot-undelete.md)
- [A rebuilt site called an undeleted snapshot a head, although a later one builds on it](rebuilt-site-calls-undeleted-a-head.md)
- [A rebuilt site let backups escape a locking policy](rebuilt-site-escapes-a-locking-policy.md)
- [A rebuilt site gives `head: true` for an undeleted snapshot on which a later one builds](rebuilt-site-has-a-head-too-many.md)
- [A rebuilt site was healthy without most of the bytes](rebuilt-site-healthy-without-newest.md)
- [A rebuilt site took an undeleted snapshot for a sibling of its own descendant](rebuilt-site-invents-siblings.md)
- [A rebuilt site calls a snapshot a sibling of its own descendant, and its policy keeps it, once an undeleted snapshot between the two has been freed.](rebuilt-site-loses-a-grandparent.md)
- [Releasing any long history took time by the square of its length](release-walks-every-chain.md)
- [Removing a policy left a cut-off site's earlier backups unlocked](removed-policy-locks-no-late-backup.md)
- [A policy that was set again and again left a cut-off site's backups unlocked](repeated-policy-locks-no-late-backup.md)
- [A restart before a `lacks` record arrived freed a held snapshot](restart-before-lacks-frees-held-snapshot.md)
- [A site that had just restarted passed on no missed setting, listing or expiry](restarted-site-repeats-nothing.md)
- [A policy, and a `forget` at a cut-off site that is retired before it returns, together empty a dataset, and all of its snapshots are freed.](retired-sites-forget-empties-dataset.md)
- [A site that caught up locked the snapshots from before a policy](returning-site-locks-older-snapshots.md)
- [A site that returned from an outage undeleted a snapshot whose successor had been knowingly forgotten](returning-site-undeletes-forgotten.md)
- [A freed snapshot that a retired site brought back was called a sibling of its own descendant](revived-snapshot-splits-siblings.md)
- [A mesh's administrator ends a site's long trash period without the kit, by revoking its nodes and then retiring it](revoked-nodes-end-the-long-trash.md)
- [A policy's old verdict hid a dataset's only whole snapshot](rollback-leaves-only-trash.md)
- [A rolled-back site locked backups that were made after the policy had lost its lock](rollback-locks-backups-made-without-a-lock.md)
- [A rolled-back site locked backups by a lock that had been taken back](rollback-locks-by-a-policy-that-was-taken-back.md)
- [A rolled-back site gave old snapshots a lock that they never had](rollback-relocks-under-a-raised-longest-lock.md)
- [A locking policy at a rolled-back site missed the other site's backups from a cut](rolled-back-site-locks-no-newcomer.md)
- [An expired snapshot was freed under a running guest](served-snapshot-freed-under-its-guest.md)
- [A slow clock let a backup escape a locking policy](slow-clock-escapes-a-locking-policy.md)
- [A forgotten snapshot came back after a rebuild had been cut short](stand-in-life-undoes-a-forget.md)
- [A retired site lost its trash when it was taken back](taken-back-site-loses-its-trash.md)
- [A snapshot that was undeleted after the next backup was called its sibling](undelete-invents-siblings.md)
- [Sites disagreed on the verdict of an undeleted snapshot](verdict-after-an-undelete-is-lost.md)

## internal/snapshots/catalog/machines

- [Old machines that kept running stop the copying of a rebuilt site's backups, if their DNS names now lead to the new ones](running-old-machines-behind-moved-names.md)

## internal/snapshots/catalog/members

- [Two retirements at once ended the long trash period](two-retirements-end-the-long-trash.md)

## internal/snapshots/collect

- [Two followers that could not reach each other stopped all collection](broken-link-stops-gc.md)
- [A bucket that was in use kept the remains of lost packs, so a drain never ended](busy-bucket-keeps-remains-and-stops-drain.md)
- [A busy site was rebuilt at 120 snapshots a second](busy-site-is-rebuilt-too-slowly.md)
- [A collection could copy one chunk twice](collection-copied-a-chunk-twice.md)
- [A drain waited for the next collection](drain-waits-for-needless-remains.md)
- [A node that took no shards counted as full](draining-node-lets-gc-ignore-pins.md)
- [At a full site, collection fills the last room and the reserve with other sites' file lists, and then frees nothing whatever is forgotten.](file-lists-wedge-a-full-site.md)
- [`gc` at a site that takes no copies fills the room of its own hosts with the file lists of forgotten snapshots that it never had.](forgotten-file-lists-take-the-last-room.md)
- [A rollback loses older backups if the first nodes are short of room and the added ones start late](full-node-drops-shards-after-a-rollback.md)
- [A site that took no copies and was 1,000 snapshots behind could not be collected](full-site-never-frees.md)
- [`gc` advised retiring a site that was in contact](gc-advises-retiring-a-site-in-contact.md)
- [An operator's wait was counted by two nodes' clocks](gc-compares-two-clocks.md)
- [An operator's `gc` crawled beside any backup or restore](gc-crawls-beside-one-restore.md)
- [With no fault at all, a database dump can fail with "nothing was saved", because a collection has deleted what it had just stored.](gc-drops-patches-of-running-dump.md)
- [Beside first disks that were too small, collection failed or kept garbage silently](gc-fails-beside-small-first-disks.md)
- [Collection filled a small added disk](gc-fills-a-small-added-disk.md)
- [Collection freed the trash while the disks with its file list were unmounted](gc-frees-trash-while-disks-are-away.md)
- [Collection kept the copy of a chunk that was still in the data folders](gc-keeps-the-twin-in-the-data-folder.md)
- [`gc` said to let the site catch up while it waited for another site's disks](gc-waits-for-remains-without-saying-so.md)
- [One backup whose input hung kept a site from freeing other hosts' data](idle-backup-holds-all-garbage.md)
- [One pack that was away stopped the index](index-hangs-on-one-trailer.md)
- [A brief backup that was interrupted went unrecorded](interrupted-backup-goes-unrecorded.md)
- [A renewal that crossed its backup's commit stopped all collection for half a minute](late-renewal-stops-collection.md)
- [A test of a full site failed when a write had stalled](late-shard-takes-a-tiny-reserve.md)
- [A site that had lost a copy from outside a fence freed nothing](lost-copy-outside-a-fence-stops-collection.md)
- [While a snapshot's file list was lost, a site freed no data of its host, not even of later backups](lost-locked-snapshot-keeps-garbage.md)
- [One snapshot whose file list was lost stopped all freeing of space](lost-manifest-stops-collection.md)
- [While one snapshot's file list is lost at every site, a site frees none of the packs whose users it can't tell.](lost-manifest-stops-upgraded-site.md)
- [A lost part of an unfinished upload made `gc` fail](lost-part-refuses-gc.md)
- [Thousands of lost snapshots made each `gc` take a minute, and held up commits](lost-snapshots-slow-each-collection.md)
- [After a site is retired with a thousand snapshots that only it had, the other sites never collect by themselves](lost-snapshots-stop-collection.md)
- [A new leader's sweep made an operator's `gc` wait](new-leaders-sweep-delays-gc.md)
- [One node's small disk kept the garbage on all nodes](one-small-disk-stops-the-sites-collection.md)
- [A full site with a small capacity could not be collected](pack-outgrows-the-reserve.md)
- [Package tests fail by chance on a machine that is short of CPU](package-tests-fail-on-a-starved-machine.md)
- [A snapshot that no site could supply stayed hidden although its chunks had just come from a host](parked-snapshot-misses-new-chunks.md)
- [A snapshot was lost for one rotten page that another site had](rotten-page-never-fetched-once-base-is-freed.md)
- [A snapshot that one site had lost kept another's rebuild from ending](skewed-rollback-stalls-other-rebuilds.md)
- [A snapshot stayed hidden after its disks had returned](snapshot-stays-lost-after-disks-return.md)
- [After its nodes had stalled, a full site did not take the snapshot that would make room](stalls-keep-a-full-site-behind.md)
- [A site listed snapshots whose disks were unmounted](unmounted-disks-still-listed.md)

## internal/snapshots/detect

- [Ransomware was not flagged at a site that lacked the latest snapshot](failover-ransomware-unflagged.md)
- [A fifth flag dropped the last good snapshot before an attack](fifth-flag-drops-a-good-snapshot.md)
- [A fifth grave loss dropped a good snapshot](fifth-grave-loss-drops-a-good-snapshot.md)
- [After years were imported, ransomware was not flagged for two months](imported-years-disarm-guard.md)
- [Empty imported snapshots displaced the good ones](imports-escape-guard.md)
- [A history that was imported newest first lost its last good snapshot](imports-newest-first-lose-last-good.md)
- [The site had noticed ransomware, and no command said so](known-attack-was-called-restored.md)
- [Good history that is imported late is expired for backups of an almost empty folder, if a policy has freed the host's first backup.](late-import-gives-way-to-empty-backups.md)
- [Good history that is imported after an encrypted backup is expired in favour of the encrypted ones.](late-import-gives-way-to-ransomware.md)
- [A good snapshot of files that do not compress, imported after a host's encrypted first backup, is expired for the encrypted ones.](late-import-of-photos-gives-way.md)
- [After one old import every backup was flagged, and a real attack then displaced them all](one-import-flags-every-backup.md)
- [A partial backup lowered the bar for the next](partial-night-lowers-the-bar.md)
- [If the paths of a job have a wildcard, one new name beside them keeps ransomware from being flagged, and `restore-hosts` calls the result `restored`.](ransom-note-makes-new-job.md)
- [Ransomware that renamed a job's sources got no flag at a site that is no keeper](ransomware-at-a-non-keeper-is-not-flagged.md)
- [When the site that runs the policies is rebuilt, it expires the last good import, which it had kept, for encrypted backups.](rebuild-expires-late-import.md)
- [An empty backup at a site that did not know the dataset counted as good](rebuilt-site-misses-shrunken.md)
- [A stall of a few seconds left verdicts pending for minutes](stalled-review-leaves-verdicts-pending.md)
- [A backup that could not be compared counted as good](uncompared-ransomware-passes-for-judged.md)
- [A wildcard's job that had lost nearly everything was not flagged](wiped-wildcard-job-passes-for-restored.md)

## internal/snapshots/gate

- [A backup made after `disk add` did not come back from the disks](backup-after-disk-add-needs-the-data-folders.md)
- [Legal holds and deletes were confirmed although no disk had them](bucket-changes-confirmed-with-no-copy-on-disks.md)
- [A commit waited a minute if its own node's first disk hung](commit-hangs-on-its-own-nodes-stalled-first-disk.md)
- [A backup that began just after two nodes had failed was confirmed with no spare](confirmed-on-silent-nodes.md)
- [A cut-off site read all reused data at each commit](cut-off-site-reads-all-that-it-reuses.md)
- [Deletes at several nodes at once took the room to restart](deletes-at-once-take-the-room-to-restart.md)
- [Once its added disks are removed, a healthy site confirms no backup](drained-disks-stop-a-healthy-site.md)
- [A backup was confirmed although a first disk had no room for it](first-disk-has-no-room.md)
- [A site whose disks another program has filled lists nothing](full-disks-stop-every-listing.md)
- [A lone site confirmed a large backup on rotten data](lone-site-confirms-much-on-rot.md)
- [A long backup was confirmed on rot in packs that were newer than its start](long-backup-confirmed-on-rot-in-newer-packs.md)
- [One node's stalled new disk held up backups](one-stalled-disk-holds-up-backups.md)
- [A restore point was listed while its disks were away](point-confirmed-without-disks.md)
- [A repeated commit was confirmed without a spare](retried-commit-confirmed-without-a-spare.md)
- [A repeated commit confirmed a forgotten snapshot](retried-commit-confirms-forgotten-snapshot.md)
- [Beside one small new disk, stopping a node made backups fail](safe-stop-refuses-backups-beside-a-small-disk.md)
- [A large backup was confirmed before the last node had moved its old shards](sound-disk-counts-as-very-slow.md)

## internal/snapshots/ondisks

- [A late disk's copy of confirmed S3 writes was deleted](copy-with-only-bucket-writes-is-deleted.md)

## internal/timetable

- [A job started an hour before its window when the clocks went forward](job-starts-before-its-window-when-clocks-go-forward.md)

## internal/trust

- [curl could not use a mesh administrator's exported credential](exported-admin-refused-with-curl.md)

## test/buckets

- [Absent disks were answered with 403 QuotaExceeded](absent-disks-answer-quota-exceeded.md)
- [An archive did not give a bucket's objects back under their keys](archived-bucket-loses-its-names.md)
- [restic could not prune at a site that was quite full](brimful-site-refuses-a-lock.md)
- [A bucket key that no site remembered outlived its host](bucket-key-outlives-its-hosts-revocation.md)
- [`bucket open` left no entry in the audit log](bucket-open-is-not-audited.md)
- [A full site refused restic's index while it collected](collection-takes-the-reserve-from-restic.md)
- [A delete on brimful disks was undone](delete-on-brimful-disks-is-undone.md)
- [Deletes at several nodes at once took the room to restart](deletes-at-once-take-the-room-to-restart.md)
- [A data disk showed objects' keys and metadata](disk-shows-objects-keys.md)
- [A far date blocked a bucket's name](far-date-blocks-a-buckets-name.md)
- [A far Object Lock date failed other clients' writes](far-lock-date-fails-other-writes.md)
- [The deleted objects of a bucket that had outgrown a site were never freed](full-site-keeps-deleted-objects-for-ever.md)
- [Objects' keys and headers escaped the quota](keys-and-headers-escape-the-quota.md)
- [Old versions with long keys could not be restored](long-keys-old-version-cannot-be-restored.md)
- [A new bucket key was refused at a cut-off site, if its host had ever been revoked](new-bucket-key-refused-after-a-revocation.md)
- [The old machines of a rebuilt site answered S3 with old objects](old-machines-answer-s3-with-old-objects.md)
- [One batch of deletes too many stopped every change](one-delete-too-many-stops-every-change.md)
- [Twelve open downloads blocked a host's next one](open-downloads-block-the-hosts-reads.md)
- [At the quota, a versioned bucket refused a repeated delete](quota-refuses-a-repeated-delete.md)
- [A site's disks, read with `--from`, lacked a bucket's last writes](reading-disks-misses-last-bucket-writes.md)
- [An upload to a rebuilt site replaced a version that the bucket was to keep](rebuilt-site-skips-a-lost-setting.md)
- [A rebuilt site stored objects without their default retention](rebuilt-site-skips-the-default-retention.md)
- [`report` had no finding for a bucket whose newest objects were lost](report-misses-a-buckets-lost-objects.md)
- [restic could not write its lock after a backup had met the quota](restic-cannot-restore-at-the-quota.md)
- [restic could not restore from an opened restore point by the manual's recipe](restic-cannot-restore-from-opened-point.md)
- [`restore-hosts` said nothing of hosts' buckets](restore-hosts-never-names-buckets.md)
- [Restore points that were made apart stayed for ever](restore-points-made-apart-stay.md)
- [A retired site answered S3 writes with 500](retired-site-answers-internal-error.md)
- [A retry at a rebuilding site erased what a host had used of its quota](retry-at-rebuilt-site-resets-the-quota.md)
- [A revoked key finished the requests that it had begun](revoked-key-finishes-open-requests.md)
- [A rolled-back site denied objects that it had confirmed](rolled-back-site-denies-confirmed-objects.md)
- [Seals took the reserve of brimful disks from slow deletes](seals-take-the-reserve-from-slow-deletes.md)
- [`status` named the wrong seal to save](status-names-the-wrong-seal-to-save.md)
- [`aws s3 sync` never sent an edit that was made while its PUT waited at a node](sync-never-sends-edit-made-during-a-relay.md)
- [`aws s3 sync` never sent an edit that was made during the upload](sync-never-sends-edit-made-during-upload.md)
- [A site that could not read its copies cleared another for a wipe](wipe-check-counts-on-dead-disks.md)
- [A bucket that was deleted in its first hour was in no list](young-deleted-bucket-is-in-no-list.md)

## test/compat

- [During a rolling upgrade, old and new nodes stored different bytes for a bucket](empty-field-splits-old-and-new-nodes.md)
- [When the leader stopped, S3 writes that were made got 503, and a conditional one then got 412 from itself](stopping-leader-fails-writes-that-were-made.md)

## test/disks

- [`check --from` passed over a damaged backup from before a rebuild](check-of-rebuilt-disks-hides-damaged-backup.md)
- [A site came back healthy from a damaged copy of its catalog](damaged-catalog-comes-back-healthy.md)
- [`disk remove` deleted the only record of a backup](disk-remove-deletes-the-only-catalog.md)
- [A drain called a node empty that had the only copy of a backup](drain-calls-a-node-with-only-copies-empty.md)
- [A drain waited for a lost pack's remains without saying why](drain-waits-without-saying-why.md)
- [A backup was confirmed although a first disk had no room for it](first-disk-has-no-room.md)
- [A rebuilt site was healthy beside the only copy of a backup that it had heard of](healthy-beside-only-copy-of-a-heard-backup.md)
- [Disks that were mounted late lost their last backups](late-disks-lose-their-backups.md)
- [One node without `--disk` let a site confirm what no disk had](one-node-without-disks-confirms-for-all.md)
- [With a rotten page in every pack and a disk missing, a site read nothing](rot-beside-missing-disk-refuses-every-read.md)
- [Rot in a node's map of its shards left it checking its disk for ever](rotten-shard-map-keeps-node-checking.md)
- [`site lost` said nothing of backups that only a kept copy of the catalog lists](site-lost-ignores-a-kept-copy-of-the-catalog.md)
- [A rebuilt site was healthy beside the only copy of a backup](status-offers-to-delete-only-copy.md)
- [The check before a wipe passed while the disks had an only copy](wipe-check-ignores-backups-from-before-a-rebuild.md)
- [The check before a wipe passed while a site restarted](wipe-check-passes-while-a-site-restarts.md)

## test/e2e

- [A node that was added as the runbook says became a rack of its own](added-node-is-a-rack-of-its-own.md)
- [An added site was healthy while it was empty](added-site-healthy-while-empty.md)
- [`after` dies half way if the reader of the backup's output has left](after-dies-of-closed-pipe.md)
- [An agent whose profile was replaced went on as the old host, while its runs saved as the new one](agent-keeps-its-old-name.md)
- [The manual's line for an archive of all jobs took one job of a fenced host](archive-recipe-leaves-out-a-fenced-hosts-jobs.md)
- [Slow ransomware that renames files which never compressed, at a pace that is usual for the job, is not noticed, and a policy expires every good snapshot](attack-looks-like-rotation.md)
- [A large backup can be confirmed on top of silent rot](backup-confirmed-on-silent-rot.md)
- [`--before` with a printed time chose the wrong snapshot when summer time ended](before-misreads-the-repeated-hour.md)
- [The first fixes to `restore-hosts` took more for deleted than was](catch-up-deletes-too-much.md)
- [A catch-up past a partial backup kept deleted files for good](catch-up-past-a-partial-night-mixes-nights.md)
- [`check` said that every snapshot is whole after it had found damage in the trash](check-passes-damaged-trash.md)
- [With `--path`, commands on many hosts left out the fenced ones](choice-by-path-leaves-out-fenced-hosts.md)
- [A mistyped address of the console gave raw S3 XML](console-answers-a-wrong-address-with-xml.md)
- [The backlog toward a dead site showed as none](console-backlog-to-dead-site.md)
- [The file browser misdescribed folders, modes and files](console-browse.md)
- [A host stayed `failed` after a mistyped path was corrected, with no reason given](console-does-not-say-why-a-failure-stands.md)
- [A download from the console broke off if its snapshot was freed meanwhile](console-download-takes-no-pin.md)
- [The Hosts page was wrong in four ways](console-hosts.md)
- [The sign-in page said "admin admin"](console-says-admin-admin.md)
- [The console's search missed all but one job of a dataset](console-search-misses-a-job.md)
- [A sign-out at a node without a majority was undone by a restart](console-sign-out-undone.md)
- [The names of damaged files were shown to viewers, and lay unencrypted in every data folder](damage-leaks-file-names.md)
- [Damage to a snapshot in the trash was never mended](damaged-trash-never-mended.md)
- [A change of the default rule lifted a fence that a host remembered](default-rule-lifts-a-lost-fence.md)
- [`restore ID:/etc --target / --delete` deleted everything in `/`](delete-empties-the-root-folder.md)
- [`restore --delete` empties a folder on a disk that the backup never saw, if the job names a folder below the mount point.](delete-enters-disk-above-the-source.md)
- [`restore --delete` empties a folder on a disk that the backup never saw, if a symlink leads there.](delete-enters-disk-behind-a-symlink.md)
- [`restore --delete` empties a disk that the backup never saw, if the folder is a bind mount](delete-enters-disk-behind-bind-mount.md)
- [`restore --delete` refuses `--exclude app/cache` as having two meanings, although both are the same folder.](delete-refuses-plain-exclude.md)
- [Where names ignore case, `restore --delete` removed files that the backup had excluded](delete-removes-folder-in-other-case.md)
- [`restore --delete` on a host deletes nothing in a folder of a disk that was backed up from a container](delete-spares-folder-saved-as-volume.md)
- [`diff` says that nothing changed in what neither backup could read](diff-hides-what-both-backups-missed.md)
- [A site's disks listed the copies that it had dropped](disks-list-dropped-copies-as-damaged.md)
- [A displaced file was said to be missing](displaced-path-is-said-to-be-missing.md)
- [A job's command ran in another folder than its scripts](dump-command-runs-in-another-folder.md)
- [A `dump --target` that failed emptied the file behind a symlink](dump-empties-file-behind-link.md)
- [A database dump fails on every run at a site that is running out of room, and never moves to the next site.](dump-never-leaves-site-without-room.md)
- [dump --target /dev/fd/N replaced the file behind the descriptor](dump-replaces-file-behind-descriptor.md)
- [`dump ID --target DEVICE` without the path wrote a tar archive over the device](dump-writes-archive-onto-device.md)
- [Founding sites that have all lost their data call themselves healthy while empty, if the site that was added later is cut off](emptied-founding-sites-forget-added-site.md)
- [A replaced machine that comes up with an empty data folder takes its name back, and its replacement is refused from then on](emptied-old-machine-takes-its-name-back.md)
- [An empty site never formed once its first node had been replaced](emptied-site-never-forms-after-replace.md)
- [Empty founders started a grown site afresh](empty-founders-reset-a-grown-site.md)
- [`export --host` failed while one of two keepers was down](export-fails-while-one-keeper-is-down.md)
- [What a failed hook said, with its file names, was in plain text in every node's data folder](failed-hook-puts-file-names-on-the-disks.md)
- [`restore-hosts` brought back a fenced host's deleted folder after a failover](fenced-hosts-deleted-source-comes-back.md)
- [find -i says that a file is not in the latest snapshot, having searched an older job that lacks it](find-any-case-misses-closer-job.md)
- [`find -i -s latest /PATH` says "no match" for a file that it finds under its exact name, if another dataset of the host ran last.](find-any-case-searches-other-dataset.md)
- [`find -s latest '/{home,srv}/NAME'` says "no match" for a file that it finds under `/home/NAME`, if another dataset of the host ran last.](find-braces-search-other-dataset.md)
- [`find --trash` did not go to a keeper](find-in-the-trash-stays-at-a-share.md)
- [`find -s latest` says "no match" for a path that `ls latest` shows, if another dataset of the host ran last.](find-latest-searches-other-dataset.md)
- [`node remove --force` took a site of three down to one node](forced-remove-leaves-one-node.md)
- [`forget --path` took a fenced host's job below that path](forget-by-path-takes-a-fenced-job-below-it.md)
- [`--path` took all or none of a fenced host's central job](forget-by-path-takes-all-of-a-fenced-central-job.md)
- [With one keeper down, `forget --path` took all of a fenced host's jobs](forget-by-path-takes-other-jobs.md)
- [`forget --latest 1` at a lagging site ended the snapshot before the newest](forget-latest-at-a-lagging-site-ends-the-good-one.md)
- [A frozen copy of a bind-mounted folder passes for what lies under the mount point, so `latest` refuses it and `--delete` deletes nothing.](frozen-copy-of-bound-folder-is-no-disk.md)
- [`latest` fails, and `restore-hosts` brings deleted files back, if an earlier job saved a frozen copy of a folder that is a symlink](frozen-copy-of-linked-folder-is-a-disk.md)
- [A job that froze its files in a `before` script takes back what another job saved meanwhile, in `restore-hosts` and `latest:/PATH`.](frozen-job-hides-newer-files.md)
- [A site that was filled by what a policy kept stayed full, and no site expired anything again](full-site-stops-expiry.md)
- [`after` may not run when the terminal hangs up](hangup-skips-after.md)
- [A hold on hosts exited 0 at a cut-off site](hold-on-hosts-exits-0-at-a-cut-off-site.md)
- [A site that had restarted refused every hold and undelete while another site was away](hold-refused-at-restarted-site.md)
- [A hook that hung cost its host every later night](hook-that-hangs.md)
- [A hook failed if `/tmp` was full, and lost what it wrote to `/dev/stderr`](hooks-wrote-to-a-file.md)
- [A host never learnt a new fence once it had heard of a change that was then lost](host-keeps-its-old-fence-for-ever.md)
- [For up to a month after `site add`, hosts can neither restore from the new site nor fail over to it](hosts-never-try-an-added-site.md)
- [import-restic gave every file the default ACL of its scratch folder](import-restic-adds-scratch-acl.md)
- [import-restic gives every file the `chattr` flags of its scratch folder, so that restored files are marked as not to be dumped.](import-restic-adds-scratch-flags.md)
- [import-restic copied again what had been forgotten or had expired](import-restic-brings-back-forgotten.md)
- [`import-restic` copied a snapshot again after `restic tag`](import-restic-copies-a-tagged-snapshot-again.md)
- [`restore --delete` of an imported snapshot deleted what restic had excluded](import-restic-forgets-exclusions.md)
- [import-restic stored a second copy of everything under a source that was excluded](import-restic-invents-excluded-source.md)
- [import-restic copied one subfolder and dropped the rest, with exit 0](import-restic-keeps-one-subfolder.md)
- [import-restic puts files one level too high if the only entry of "." has the folder's own name](import-restic-only-entry-of-own-name.md)
- [import-restic put one of the importing machine's disks into a host's snapshot](import-restic-reads-local-device.md)
- [An imported snapshot named the importing machine's users as owners](import-restic-takes-local-names.md)
- [`TestHistoryIsImportedAfterNewerBackupsInAnyOrder` failed by chance](import-test-raced-the-verdicts.md)
- [After import-restic, `restore-hosts` and `latest:/PATH` leave out files that one job saved, with exit 0 and no warning, if a later job excluded them.](imported-job-passes-for-whole.md)
- [Empty imported snapshots displaced the good ones](imports-escape-guard.md)
- [Imports never joined a central job's history](imports-never-join-a-central-job.md)
- [Imports of single folders all joined a central job with a wildcard](imports-of-single-folders-join-a-wildcard-job.md)
- [`restore --include '*.pdf'` exits 0 and says "verified" without a word about a folder that the backup could not read.](include-silent-on-unread-folder.md)
- [`job run --wait` exited 0 although the job failed on a copy of the host](job-run-hears-one-clone.md)
- [A killed run skipped its hook after, and its retry ran beside its hook before](killed-run-skips-after-and-doubles-before.md)
- [The kit knew only the founding nodes](kit-never-learns-added-nodes.md)
- [`latest` gave the earlier sibling although the host kept its cache](latest-earlier-sibling.md)
- [`latest:/srv` gave only a part once a central job had been narrowed](latest-path-gives-part-of-a-narrowed-job.md)
- [`latest:/home` restored an older snapshot, with deleted folders, if two datasets name `/home/*`](latest-path-goes-back-between-wildcard-jobs.md)
- [After a failover, `latest` gives the day before from another dataset, although the host kept its cache and the clocks are right.](latest-path-is-earlier-dataset.md)
- [`latest:/home` restores only the corner that a later job saves, with exit 0 and no warning, if the main job names `/home/*`.](latest-path-misses-wildcard-job.md)
- [`latest:/PATH` restores an empty folder, with exit 0 and no warning, if its disk is mounted only for a job that names `/PATH/*`.](latest-path-misses-wildcard-on-unmounted-disk.md)
- [`latest:/srv/data` restores only a symlink, with exit 0 and "verified", although another job saves the folder behind it.](latest-path-picks-bare-link.md)
- [`latest:/srv` restores a job that excludes a part of `/srv`, with exit 0 and no warning, although another job saves all of it.](latest-path-picks-job-that-excludes.md)
- [`latest:/home` restores only the files of a job with a long `--files-from` list, with exit 0 and no warning.](latest-path-picks-long-list.md)
- [`latest:/PATH` restores an empty folder, with exit 0 and no warning, if its disk is mounted only for its own job and a later job saves the folder above.](latest-path-picks-unmounted-folder.md)
- [`latest:/PATH` restored deleted files into a folder that was emptied and has an old time](latest-path-refills-backdated-folder.md)
- [`latest:/PATH` silently restores deleted files from an old dataset, if the folder now holds only an excluded file.](latest-path-refills-emptied-folder.md)
- [`dump latest PATH` gives a deleted file from a job that stopped years ago, with exit 0 and no word of today's snapshot.](latest-path-revives-stopped-job.md)
- [`latest:/home` restores an old dataset's copy with exit 0, although last night's job of another dataset has all of `/home`.](latest-path-skips-job-of-same-dataset.md)
- [`latest:/PATH` chose a job that lacked a file, without a word, if both jobs excluded something in that folder](latest-path-with-two-excluding-jobs.md)
- [Selections passed over what was on its way to the site](lock-at-a-lagging-site-takes-an-old-snapshot.md)
- [`lock --latest 1` locked only a snapshot that never came](lock-latest-takes-a-snapshot-that-never-comes.md)
- [A snapshot in one site's long trash was lost once each site had been rebuilt in turn](long-trash-lost-after-rebuilds.md)
- [Hosts kept a change of their job that was lost with a site](lost-change-stays-on-hosts.md)
- [A node that had lost its data folder made the folder of a disk that was not mounted](lost-data-folder-makes-unmounted-disk.md)
- [`ls latest /etc /home` shows `/home` as empty, with exit 0 and no warning, although `ls latest /home` shows its files.](ls-second-folder-is-of-other-job.md)
- [A mount's `latest` was an old snapshot, with no warning](mount-gives-an-old-latest-in-silence.md)
- [While a rebuilt site waits for `node recover`, `status` says that its running nodes are down, and shows their old addresses](moved-nodes-are-called-down.md)
- [Files in a newly mounted image were saved with the bytes of another image's files](new-folder-takes-bytes-of-another-disk.md)
- [New readers kept a surplus copy from being dropped](new-readers-keep-a-surplus-copy.md)
- [A node that was revoked before an upgrade left what its administrators had issued](node-revoked-before-upgrade-leaves-operators.md)
- [A node that started afresh in a moved data folder had no disk](node-that-starts-afresh-in-a-moved-folder-has-no-disk.md)
- [Once the old machines of a rebuilt site are back, `forget` says at random that the site knows of no such snapshot](old-machines-answer-for-the-site.md)
- [Once the old machines of a rebuilt site are back, about half of the dumps of a host that has renewed its credential fail](old-machines-break-hosts-backups.md)
- [A rebuilt site's old machines say that other sites have all their snapshots while they hold the only copy of one in the trash](old-machines-dismissed-with-only-trash.md)
- [A rebuilt site's old machines took `forget` and refused `undelete`, and an `undelete` elsewhere failed although the snapshot then arrived](old-machines-forget-but-do-not-undelete.md)
- [Old machines handed over nothing while the second keeper was gone](old-machines-hand-over-nothing-while-the-other-keeper-is-gone.md)
- [The old machines of the only keeper handed over nothing](old-machines-of-the-only-keeper-hand-over-nothing.md)
- [When the old machines of a rebuilt site came back on, backups that were confirmed there were not copied, while every site said healthy](old-machines-return-beside-rebuilt-site.md)
- [Once the old machines of a rebuilt site are back, commands such as `disk add` go to them or to the new ones at random, and exit 0](old-machines-take-operators-commands.md)
- [The program of release 0.5 took a site's share for all snapshots](old-program-takes-a-share-for-all.md)
- [One excluded file made a catch-up keep its folder's deleted files, in silence](one-excluded-file-stops-the-catch-up.md)
- [`restore-hosts` left out an unmounted disk if another match of its wildcard had gone](passing-name-drops-an-unmounted-disk.md)
- [`--path` chooses a job that saves only a corner of that path, if the job names over 4 KiB of paths.](path-matches-folder-above-long-list.md)
- [A policy and a forget at a cut-off site together emptied a dataset](policy-and-forget-empty-dataset.md)
- [A policy that was changed at an old site and at an upgraded one lost the old site's change](policy-changed-during-upgrade-is-dropped.md)
- [A policy that is lengthened or removed at a site that has yet to be upgraded is dropped without a word, and the snapshots that it would keep expire](policy-changed-mid-upgrade-is-dropped.md)
- [The packaged PostgreSQL hook left out a database that took no connections](postgresql-hook-leaves-out-closed-database.md)
- [After a power cut, one dead node of five kept the whole site down](power-cut-waits-for-every-voter.md)
- [A backup over its quota was saved when run again after a change of leader](quota-forgotten-at-change-of-leader.md)
- [Sites whose clocks differ by over a night each granted a whole quota](quota-once-for-each-clock.md)
- [A backup that one site refused for its quota was saved by the next](quota-passed-at-a-second-site.md)
- [While its keepers were away, a host with a quota could back up at no other site](quota-refuses-a-failover-to-a-non-keeper.md)
- [While a site rebuilds, it refuses the nightly backup of every host that is larger than its quota, although the host has changed nothing](quota-refuses-hosts-of-rebuilding-site.md)
- [A host got its night's quota back when its snapshot was freed](quota-returns-when-snapshot-is-freed.md)
- [Ransomware that renamed a job's sources got no flag at a site that is no keeper](ransomware-at-a-non-keeper-is-not-flagged.md)
- [`kit rebuild-site` wrote folders under the wrong names for a site that had removed a node, and the nodes refused their own data](rebuild-site-renumbers-nodes.md)
- [A restore over very many immutable files with hard links left copies in place of links, and took the lock from their other names](relock-breaks-hard-links.md)
- [`node replace` dropped a node's rack](replace-forgets-the-rack.md)
- [Files in a replaced squashfs image passed for unchanged](replaced-image-passes-for-unchanged.md)
- [A machine that had been replaced took its name back, and locked its replacement out](replaced-machine-takes-its-name-back.md)
- [A restore did not try whether ß and ss are one name, and a dry run foretold no clash of names](restore-folds-more-than-case.md)
- [A second `restore-hosts` reports a complete host as `failed`, if a folder became a link or a file between two jobs that overlap.](restore-hosts-again-fails-on-moved-folder.md)
- [A second `restore-hosts --verify --delete` neither mended nor verified a job that held a newer one](restore-hosts-again-skips-outer-job.md)
- [`restore-hosts` does not say that a snapshot was rewritten, as by ransomware, once that is over two days old.](restore-hosts-age-hides-ransomware.md)
- [`restore-hosts --before` exits 0 without a word about hosts and datasets that have no snapshot left from before that time.](restore-hosts-before-drops-hosts.md)
- [`restore-hosts --before` leaves out a host's nightly job without a word, and exits 0, once a policy has thinned it beside a weekly one.](restore-hosts-before-drops-thinned-job.md)
- [For eight days after a job loses one path, `restore-hosts` mixes deleted files into the folders that its newest snapshot has whole, and exits 0.](restore-hosts-brings-back-deleted.md)
- [restore-hosts --delete cannot catch up once a folder has become a file inside an older job's source](restore-hosts-cannot-replace-folder.md)
- [Repeating `restore-hosts` left a mixture of two nights](restore-hosts-catch-up-mixes-two-nights.md)
- [`restore-hosts` deleted the files of a path that a central job no longer named](restore-hosts-deletes-a-dropped-path.md)
- [`restore-hosts --delete` deletes all the files of a job that it has just restored, and exits 0, if a later job saw an empty folder of the same name under their mount point.](restore-hosts-deletes-disk-for-stray-folder.md)
- [`restore-hosts --delete --verify` deletes all that it has just restored of a job behind a symlink, and says `restored` with exit 0.](restore-hosts-deletes-job-behind-link.md)
- [A second `restore-hosts --delete` deletes the recovered files of a job whose only site has gone since, and exits 0.](restore-hosts-deletes-last-copy.md)
- [`restore-hosts --delete` deleted the dump that it had just restored](restore-hosts-deletes-other-job.md)
- [`restore-hosts` left out a job with one snapshot, and gave no warning](restore-hosts-drops-a-job-in-silence.md)
- [`restore-hosts` did not name a monthly job of `/data2` beside a nightly one of `/data1`](restore-hosts-drops-a-numbered-job.md)
- [`restore-hosts` leaves out a disk without a word, if a later job saw only an empty bind mount in its place.](restore-hosts-drops-disk-behind-bind-mount.md)
- [`restore-hosts` leaves out the files of a disk without a warning if a later job missed that disk behind a bind mount above its source](restore-hosts-drops-disk-bound-above-source.md)
- [`restore-hosts` leaves out files that one job saved, and exits 0, if a later job names the same folder and excludes them.](restore-hosts-drops-excluded-files.md)
- [`restore-hosts` gives only a dangling symlink for a folder that a job saved, once two later jobs share the paths of that job.](restore-hosts-drops-folder-behind-link.md)
- [`restore-hosts` leaves out a job that runs every night, and exits 0, if a later job names its paths and one more but excludes a part of them.](restore-hosts-drops-job-of-fewer-paths.md)
- [restore-hosts leaves out a whole disk that was mounted for only one of two jobs, and says that all is restored](restore-hosts-drops-unmounted-disk.md)
- [`restore-hosts --delete` deletes all the files of a job that it has just restored, and exits 0, if a later job saved their bare mount point.](restore-hosts-empties-mount-point.md)
- [If a job's newest snapshot is out of reach and has a new path, `restore-hosts` restores a small hourly job in its place, and not last night's, which the site has.](restore-hosts-falls-back-to-other-job.md)
- [Run again, `restore-hosts --verify` keeps an outdated file and calls the newest snapshot restored, if an older job names its folder.](restore-hosts-keeps-outdated-file.md)
- [restore-hosts fails for good if a later job saves a file in an append-only or immutable folder of an earlier one](restore-hosts-locks-out-later-job.md)
- [`restore-hosts` leaves an older version of a file in the target, and fails at every run, if an earlier job saved it with `chattr +i`.](restore-hosts-locks-out-newer-file.md)
- [`restore-hosts` fails to replace an older version of a file that had `chattr +i` and a second name.](restore-hosts-locks-through-hard-link.md)
- [`restore-hosts` left out a job when a later one saved a folder inside it](restore-hosts-nested-job.md)
- [`restore-hosts` wrote an older snapshot's files over the newest](restore-hosts-old-over-new.md)
- [`restore-hosts --path` restores an older snapshot as the newest, with exit 0, once a job names over 4 KiB of paths.](restore-hosts-path-misses-long-list.md)
- [`restore-hosts` into an empty folder mixes deleted files into the folder of an hourly job, if a nightly job saves the folder above it, and exits 0.](restore-hosts-refills-inner-job.md)
- [Running `restore-hosts` again overwrote the recovered newest files with older ones](restore-hosts-rerun-goes-back.md)
- [`restore-hosts` brings back deleted names that a shell's wildcard matched](restore-hosts-revives-what-a-shell-matched.md)
- [`restore-hosts` brought back deleted files that a wildcard had once matched](restore-hosts-revives-what-a-wildcard-matched.md)
- [`restore-hosts 'web-*'` said nothing of matching hosts that had nothing to restore](restore-hosts-silent-on-missing.md)
- [`restore-hosts` and `latest` don't ask a site that is newer than the profile, and give an older snapshot without a warning](restore-hosts-skips-added-site.md)
- [`restore-hosts` drops a folder's `chattr +i` without a word, if a later job saves a folder inside it.](restore-hosts-unlocks-parent-folder.md)
- [A second `restore-hosts --verify` said verified over a corrupted file of an older job.](restore-hosts-verifies-too-little.md)
- [A restore without root split hard links, and could not open its target again](restore-stopped-by-its-own-modes.md)
- [A restore dropped `chattr +i` from the other names of a hard-linked file that it replaced](restore-unlocks-other-names.md)
- [A root that lacks `CAP_FOWNER` left out other users' small files](restore-without-fowner-loses-small-files.md)
- [After a move to an added site, `site lost` says that nothing is lost and `trash` offers seven days, but only the retired site had the trash](retire-after-site-add-loses-the-trash.md)
- [While a retired site runs and is first in the profile, `site add` and `hold` fail, and the advice is to repeat the command](retired-first-site-cannot-be-taken-back.md)
- [A retired site calls itself healthy, and does not say that it is retired, while another site is down](retired-site-calls-itself-healthy.md)
- [`report` at a retired site answers as a member](retired-site-reports-as-member.md)
- [A retired site that returns confirms backups for as long as any other site is down, although it lists itself as retired](retired-site-takes-backups.md)
- [Once a retired site's machine served another site, `kit rebuild-site` refused that site](retired-sites-address-blocks-a-rebuild.md)
- [A retirement ended the backups of a new machine of that name](retirement-ends-a-new-machines-backups.md)
- [If a rebuilt site keeps one of its addresses, its returning old machines set their data aside, and the backups that only they have are never copied](reused-address-strands-old-machines.md)
- [A node that could not catch up showed the status, the metrics and the console's overviews to a revoked operator](revoked-operator-at-node-that-cannot-catch-up.md)
- [A test of rot failed by chance, and the commit was not to blame](rot-test-failed-by-chance.md)
- [`runs` listed one run as both saved and running](run-is-listed-twice-during-its-hook-after.md)
- [With `--config` and `--exclude-file <(command)`, only the first job leaves anything out, and the backup exits 0.](second-job-loses-piped-excludes.md)
- [`seed export` for a destroyed site writes empty disks, and says that they hold what the site lacks](seed-export-for-destroyed-site-is-empty.md)
- [`seed export` at a rebuilding site wrote empty disks](seed-export-from-rebuilding-site.md)
- [`seed export --all` says that the disks hold what a destroyed site lacks, but the site stays unhealthy until its trash has crossed the link](seed-export-leaves-out-the-trash.md)
- [`seed export` leaves out, without a warning, the snapshots that its own site has yet to fetch](seed-export-omits-what-its-site-lacks.md)
- [`seed export` said for ever that full disks lacked snapshots](seed-export-sends-the-operator-back-and-forth.md)
- [A repeated `seed export` trusted a volume that was cut short](seed-export-trusts-cut-volume.md)
- [Collection freed what one seed disk had brought before the next came](seed-freed-between-disks.md)
- [`seed import` without `--site` gave the disks to the profile's first site](seed-import-ignores-the-label.md)
- [`seed import` took an archive of a fenced host into a site outside](seed-import-takes-an-archive-past-a-fence.md)
- [Of two changes to one quota, link limit or zone that were made while sites were apart, one was dropped without a word](setting-changed-apart-is-dropped.md)
- [SIGQUIT skipped the `after` script](sigquit-skips-the-after-script.md)
- [A site that was behind gave a removed job back to an agent](site-behind-gives-a-removed-job-back.md)
- [`site lost` asked the retired site itself](site-lost-asks-the-retired-site.md)
- [`site retire` retired the site, and then exited 1](site-retire-exits-1-after-retiring.md)
- [If an hourly job runs while a long nightly one does, `restore-hosts` and `latest:/PATH` give the older files, with exit 0 and no warning.](slow-job-hides-newer-files.md)
- [A test waited for advice to accept a loss, at a site that had lost nothing](slow-stop-repairs-what-a-test-unmounts.md)
- [The look for rot under a small backup read only one copy](small-backup-confirmed-on-rotten-parity.md)
- [A snapshot stayed hidden after its disks had returned](snapshot-stays-lost-after-disks-return.md)
- [A mesh's only site starts empty and calls itself healthy if `--data` names another folder, and the backups that it then confirms are lost](sole-site-starts-empty-on-another-data-path.md)
- [After a site is rebuilt at its own addresses, a node that is added or replaced from another copy of the kit never joins.](spare-kit-node-never-joins.md)
- [After its nodes had stalled, a full site did not take the snapshot that would make room](stalls-keep-a-full-site-behind.md)
- [For a moment after a disk had gone, `status` counted its shards as spares](status-counts-a-disk-that-has-gone.md)
- [`status` named damaged files with no entry in the audit log](status-names-files-unaudited.md)
- [`restore latest:/home --target /home --delete` empties the live disk, with exit 0 and no warning, if a later job saved its mount point with one stray file in it.](stray-file-passes-for-the-disk.md)
- [Unpacking the archive of a dump gives a private folder above it to root, with mode 755.](tar-resets-made-up-folder.md)
- [A test imported a disk at a site that had yet to hear of its snapshot](test-imports-before-word-of-the-snapshot.md)
- [While a rebuilt site's old machines run, `test-restore` fails about half of the time for snapshots that the site has whole](test-restore-asks-the-old-machines.md)
- [No site could test a host that was moving](test-restore-fails-while-a-host-moves.md)
- [`test-restore --host` passed while the host's newest snapshot was lost](test-restore-passes-lost-newest.md)
- [A failed `test-restore` passed when it was run again](test-restore-passes-second-time.md)
- [`test-restore` passes without reading or naming a monthly job that shares its dataset](test-restore-skips-monthly-job.md)
- [`test-restore` read only one of a dataset's jobs](test-restore-skips-other-job.md)
- [Two tests destroyed a site before its nodes had written their note](tests-destroy-nodes-before-their-note.md)
- [A test gave two nodes the same port](tests-get-one-port-twice.md)
- [Three tests could panic on a status that lacks a part](tests-index-a-partial-status.md)
- [Three tests failed when the write of a shard had stalled](tests-miss-a-late-shard.md)
- [End-to-end tests depended on the machine's speed](tests-race-the-clock.md)
- [An agent that was started by hand ran each job beside the service](two-agents-on-a-host.md)
- [Two sites with different damage in one snapshot never mended each other](two-damaged-copies-never-mend.md)
- [Two sites that had both moved never met again](two-moved-sites-never-meet.md)
- [A site of three stopped for good when one node restarted while another was away](two-restarts-stop-a-site.md)
- [A snapshot in the trash was lost once each site had been rebuilt in turn](undelete-after-rebuilds.md)
- [An undeleted snapshot was called a sibling of the next backup, if that was made at another site](undeleted-is-sibling-of-other-site.md)
- [`hold --remove` said "Removed the hold" at a site that had not heard of it](unhold-of-unheard-hold.md)
- [A site listed snapshots whose disks were unmounted](unmounted-disks-still-listed.md)
- [A host could not back up while its last snapshot was out of reach](unreadable-base-stops-backups.md)
- [An unseen disk hid that a site can't read its data](unseen-disk-hides-unreadable-data.md)
- [A viewer could test guesses of a snapshot's sources](viewer-confirms-a-guessed-source.md)
- [A viewer read in the audit log the name of each file that was downloaded from the console](viewer-sees-file-names.md)
- [A viewer's `snapshots --path` listed every job](viewers-path-filter-matches-every-job.md)
- [`latest` fails, and `restore-hosts` brings deleted files back, after a folder of a disk was backed up from a container](volume-is-taken-for-a-missing-disk.md)
- [`--wait-for 2` counted a copy that was dropped a second later](wait-for-counts-a-copy-that-is-dropped-at-once.md)
- [A repeated `restore-hosts` overwrote a disk's newer files, which were the only copy](wildcard-rerun-overwrites-newer-files.md)
- [A wiped site that is given a fresh `first-start` file passes for new while the other sites' machines refuse its connections](wiped-site-passes-for-new.md)

## test/fixed/access

- [Two jobs with long lists of paths expired each other](long-path-lists-displace-each-other.md)
- [A mesh administrator could end a site's long trash period by retiring that site](retire-ends-the-long-trash.md)

## test/fixed/admin

- [A policy locked what a cut-off site had made and forgotten before it](locking-policy-brings-back-older-forgotten.md)
- [The report forgot a stopped dataset once a limit had emptied it](report-forgets-a-freed-dataset.md)
- [`trash empty --all` was refused for one host on hold](trash-empty-stops-at-a-host-on-hold.md)

## test/fixed/agents

- [`job run` started nothing if the nodes restarted before the agent connected](job-run-is-lost-in-a-restart.md)
- [A killed run skipped its hook after, and its retry ran beside its hook before](killed-run-skips-after-and-doubles-before.md)
- [An agent of 0.6 refused a long disputed job](long-disputed-job-never-runs-on-an-older-agent.md)
- [A wildcard in a mapped snapshot passed over a mounted disk](mapped-wildcard-misses-a-mounted-disk.md)
- [On a slow line, `runs` listed a failure twice](one-failure-is-listed-twice-on-a-slow-line.md)
- [An agent ignored changes after one from a site with a fast clock](pause-is-ignored-after-a-fast-clock.md)
- [A restored host ran the hook after, which deleted the restored dump](restored-host-runs-the-hook-after.md)
- [A job's wildcard lost an unmounted disk behind a symlink or under `--map-path`](wildcard-still-loses-a-linked-or-mapped-disk.md)

## test/fixed/buckets

- [PUTs under way at a node that was cut off waited up to a minute for their 503](put-waits-a-minute-at-a-cut-off-node.md)
- [A site was cleared for a wipe while confirmed objects were only there](wipe-check-misses-unsealed-writes.md)

## test/fixed/clients

- [`import-restic` copied a forgotten snapshot again](import-restic-copies-a-freed-snapshot-again.md)
- [A restore overwrote the disk of a guest that it could not see](restore-misses-a-guest-that-it-cannot-see.md)
- [A write that bypassed QEMU was missing from every later snapshot](write-past-the-bitmap-is-missed.md)

## test/fixed/contracts

- [One rotten bit at one node let a collection free live data at all nodes](rotten-table-list-lets-gc-free-live-data.md)

## test/fixed/core

- [A long backup was confirmed on rot in packs that were newer than its start](long-backup-confirmed-on-rot-in-newer-packs.md)
- [A snapshot was lost for one rotten page that another site had](rotten-page-never-fetched-once-base-is-freed.md)

## test/fixed/expiry

- [A floor that was turned on at a cut-off site stayed off](floor-turned-on-stays-off.md)
- [A history that was imported newest first lost its last good snapshot](imports-newest-first-lose-last-good.md)
- [The last good import expired if the host had made a backup before the import](late-import-loses-kept-snapshot.md)
- [A backup of another job stood in for a lost replacement](other-job-stands-in-for-lost-replacement.md)
- [Thinning an imported history made good backups count as shrunken](thinned-imports-let-ruined-push-out-good.md)
- [The last copy of an unreadable file expires if its disk was missing the night before](unreadable-file-expires-after-empty-night.md)

## test/fixed/files

- [A file that changes on a file server while it is read is saved torn](file-torn-on-sshfs-is-not-named.md)
- [A folder that takes the name of one with an exclusion marker is missed](folder-moved-over-marked-one-is-missed.md)
- [An edit through a mapping is missed if the disk was busy with that page](mapped-edit-on-slow-disk-is-missed.md)
- [On overlayfs, a file that is edited through a mapping is saved torn](mapped-file-torn-on-overlay-is-not-named.md)
- [A file that is moved onto a disk that was mounted again is missed](move-on-remounted-disk-is-missed.md)
- [Without a journal, a power cut after a restore loses its symlinks](power-cut-loses-restored-symlinks.md)
- [The second look throws away a saved file that was rotated out of the backup](second-look-drops-a-saved-file.md)
- [On FUSE, the second reading of a changed file comes from the kernel's cache](second-reading-hides-a-torn-file.md)
- [A btrfs subvolume that is renamed into another's place is missed](subvolume-renamed-into-place-is-missed.md)

## test/fixed/history

- [Objects that had wholly crossed to a second site were lost with the first](crossed-objects-die-with-their-site.md)
- [`--keep-last` dropped recent backups that were dated a few minutes behind](keep-last-drops-recent-backups-dated-behind.md)

## test/fixed/host

- [A `!` pattern cancelled nothing if another option gave it](cancel-pattern-order.md)
- [`restore ID:/PATH --delete` deleted what an `--exclude` with a wildcard named](delete-ignores-wildcard-exclude.md)
- [A device that went away was saved as a short image](device-gone-saves-half-an-image.md)
- [`build/**` also left out plain files called `build`](double-star-excludes-plain-file.md)
- [A `dump --target` that failed emptied the file behind a symlink](dump-empties-file-behind-link.md)
- [`dump ID --target DEVICE` without the path wrote a tar archive over the device](dump-writes-archive-onto-device.md)
- [An exclude pattern for one source emptied another](exclude-of-one-source-empties-another.md)
- [What was renamed during a backup was left out in silence](folder-renamed-during-backup.md)
- [`restore --delete` of an imported snapshot deleted what restic had excluded](import-restic-forgets-exclusions.md)
- [import-restic copied one subfolder and dropped the rest, with exit 0](import-restic-keeps-one-subfolder.md)
- [A block device in a list was saved without its bytes](listed-device-saved-without-data.md)
- [A listed name that could not be looked up was left out every night](listed-name-that-cannot-be-opened.md)
- [An edit through a mapping that stayed open was missed](mmap-edit-is-missed.md)
- [A symlink or device that was named twice lost the data behind it](path-named-twice-loses-its-data.md)
- [A path with a wildcard lost its final slash](trailing-slash-lost-in-lists.md)
- [Wildcards in `paths` and `--files-from` left sources out](wildcard-paths-leave-out.md)
- [`data/*` saved one entry alone if that was called `*`](wildcard-stops-at-its-own-name.md)

## test/fixed/house

- [A backup that was confirmed just after a crash was lost in a power cut](crash-then-power-cut-loses-a-backup.md)

## test/fixed/images

- [A change to a backing file that is a block device is missed, night after night](changed-backing-device-is-missed.md)
- [After an external snapshot, `--qemu-disk` saves the disk's old state every night, and none of the guest's writes](chosen-disk-is-frozen-after-external-snapshot.md)
- [A backup of a QEMU whose guest has migrated away makes it write into the disk that the guest is using](migrated-away-qemu-corrupts-the-live-disk.md)
- [`backup --qcow2` writes into the device of a guest that libvirt is running, and breaks its image](qcow2-backup-corrupts-running-guests-device.md)
- [A backing file that is replaced while the guest runs is missed from its next start on, night after night](replaced-backing-file-is-missed.md)
- [`image restore` overwrites an image file that is mounted](restore-overwrites-mounted-image.md)
- [`image restore` overwrites the block device of a guest that libvirt is running](restore-overwrites-running-guests-device.md)
- [A restart of `image serve` silently loses writes that the running guest then flushes](server-restart-loses-writes-of-running-guest.md)
- [A stopped domain's backup leaves out a backing file that only its definition names](stopped-domain-saved-without-its-backing.md)
- [`backup --qemu` leaves out a vhost-user disk without a word](vhost-user-disk-is-left-out-in-silence.md)

## test/fixed/mesh

- [A site that had lost trash from outside a fence stayed unhealthy](lost-trash-outside-a-fence-keeps-a-site-unhealthy.md)
- [Two sites with different damage in one snapshot never mended each other](two-damaged-copies-never-mend.md)

## test/fixed/operator

- [Empty founders started a grown site afresh](empty-founders-reset-a-grown-site.md)
- [Collection freed what one seed disk had brought before the next came](seed-freed-between-disks.md)
- [`site lost` asked the retired site itself](site-lost-asks-the-retired-site.md)

## test/fixed/record

- [Ransomware that a backup caught half way was never flagged](half-way-ransomware-unflagged.md)
- [A confirmed hold vanished when its site was rolled back](hold-lost-on-rollback.md)
- [A `forget` that was stopped with Ctrl-C took effect later, over a confirmed `undelete`](interrupted-forget-takes-effect-later.md)
- [A snapshot in the trash was lost once each site had been rebuilt in turn](undelete-after-rebuilds.md)
- [A confirmed undelete vanished when its site was retired](undelete-lost-on-retirement.md)

## test/fixed/recovery

- [Disks that were added later did not bring the backups back](added-disks-do-not-bring-backups-back.md)
- [A site came back healthy from a damaged copy of its catalog](damaged-catalog-comes-back-healthy.md)
- [`export` confirmed a snapshot that the archive could not restore](export-confirms-snapshot-on-rot.md)
- [Disks that were mounted late lost their last backups](late-disks-lose-their-backups.md)
- [A lock was confirmed although no disk had it](lock-confirmed-with-no-copy-on-disks.md)
- [A retired site never handed over its last writes to buckets](retired-site-keeps-last-bucket-writes.md)
- [`seed export` overwrote an archive that had lost its labels](seed-export-overwrites-unlabelled-archive.md)

## test/fixed/retention

- [After an intended change in its second backup, a dataset never had a good snapshot again](accepted-rewrite-disarms-guard.md)
- [When a wrong date came round, a policy expired the honest dailies made since](clock-ahead-collapses-dailies.md)
- [Nightly backups at a cut-off site with a slow clock counted as one day](clock-behind-collapses-dailies.md)
- [Damage to a snapshot in the trash was never mended](damaged-trash-never-mended.md)
- [Ransomware was not flagged on a host with copies of its own files](duplicates-encrypted-unflagged.md)
- [Ransomware was not flagged at a site that lacked the latest snapshot](failover-ransomware-unflagged.md)
- [A backup whose files had all become holes counted as good](hollowed-files-unflagged.md)
- [Empty imported snapshots displaced the good ones](imports-escape-guard.md)
- [On a host with one unreadable file, flagged snapshots displaced the good ones](partial-host-unprotected.md)
- [A partial backup lowered the bar for the next](partial-night-lowers-the-bar.md)
- [A policy and a forget at a cut-off site together emptied a dataset](policy-and-forget-empty-dataset.md)
- [An empty backup at a site that did not know the dataset counted as good](rebuilt-site-misses-shrunken.md)
- [Running `restore-hosts` again overwrote the recovered newest files with older ones](restore-hosts-rerun-goes-back.md)
- [After an attack and a restore, the next attack was not flagged](second-ransomware-unflagged.md)
- [Small files that were encrypted in place were never flagged](small-files-encrypted-unflagged.md)
- [An encrypted disk image was not flagged if it had holes](sparse-image-encrypted-unflagged.md)

## test/fixed/review

- [A real bad sector cost a whole shard](medium-error-is-no-bad-sector.md)

## test/fixed/s3

- [An S3 download that was read at a few kB a second was cut off after a minute](steady-slow-download-is-cut-off.md)
- [`aws s3 sync` never sent an edit that was made during the upload](sync-never-sends-edit-made-during-upload.md)

## test/fixed/storage

- [A large backup can be confirmed on top of silent rot](backup-confirmed-on-silent-rot.md)
- [The data folders filled without a warning, and the whole site stopped](data-folders-fill-without-warning.md)
- [Deleting objects freed nothing once other files had filled the disks](deletes-on-full-disks-free-nothing.md)
- [Collection freed the trash while the disks with its file list were unmounted](gc-frees-trash-while-disks-are-away.md)
- [The last backups of a filling site got only one spare, and kept it](last-data-survives-one-node.md)
- [Rot in a page of checksums made repair give up intact data](rot-in-different-pages-loses-data.md)
- [The look for rot under a small backup read only one copy](small-backup-confirmed-on-rotten-parity.md)
- [A dump from zstd at levels 10 to 12 could cross whole every night](zstd-at-level-12-crosses-whole.md)

## test/grey-failures

- [A leader that can't open connections keeps a restarted follower down](leader-that-cannot-call-keeps-follower-down.md)

## test/images

- [A libvirt guest whose agent can't freeze is never backed up while it runs](agent-without-freeze-stops-all-backups.md)
- [A write to a file that a guest never reads fails its backup](backing-file-is-watched-by-name.md)
- [A backup wrote its bitmap over the guest's data in a damaged qcow2](backup-overwrites-data-in-damaged-qcow2.md)
- [A change to a backing file that is a block device is missed, night after night](changed-backing-device-is-missed.md)
- [After an external snapshot, `--qemu-disk` saves the disk's old state every night, and none of the guest's writes](chosen-disk-is-frozen-after-external-snapshot.md)
- [`backup --libvirt` left out a disk from `<qemu:commandline>` in silence](commandline-disk-is-left-out-in-silence.md)
- [A corrupt image was saved in silence](corrupt-image-is-saved-in-silence.md)
- [A cut compressed qcow2 file was saved with bytes that it never had](cut-compressed-qcow2-is-saved-with-garbage.md)
- [A qcow2 image whose data file had lost its end was saved with zeros there](cut-data-file-is-saved-as-zeros.md)
- [A cut VMDK, VDI, qcow or Parallels file was saved with zeros](cut-vmdk-or-vdi-is-saved-as-zeros.md)
- [A QEMU with `-snapshot`, or with `-daemonize` and relative paths, is read whole each night](daemonized-qemu-is-read-whole.md)
- [A disk was saved with old bytes after changes that no bitmap marks](disk-changes-that-no-bitmap-marks.md)
- [Disk commands exit 0, or overwrite, on mistaken input](disk-commands-take-mistakes-for-orders.md)
- [`dump --target` in a container replaced a running guest's disk](dump-in-container-replaces-running-disk.md)
- [A guest could make `image restore` write raw over its qcow2 image](guest-header-makes-restore-write-raw.md)
- [A guest that starts just before `restore` replaces its disk writes to a deleted file](guest-started-just-before-restore-loses-its-disk.md)
- [A domain that is brought back as the manual says lacks a disk that was added while it ran](hot-added-disk-is-missing-from-restored-domain.md)
- [An interrupted restore of a LUKS disk or an image file could not be repeated](interrupted-luks-restore-is-refused.md)
- [After a disk is moved to other storage, it is saved under another name, and `latest` restores its state from before the move](latest-gives-stale-disk-after-node-change.md)
- [`latest` refused a private file that two datasets name](latest-refuses-a-private-file.md)
- [`latest` restores the disk of another machine](latest-restores-another-machines-disk.md)
- [`--libvirt` exits 0 without some writable disks](libvirt-disks-left-out-in-silence.md)
- [A bitmap is trusted on disks that others write to](libvirt-trusts-bitmap-of-raw-data-file.md)
- [A backup of a QEMU whose guest has migrated away makes it write into the disk that the guest is using](migrated-away-qemu-corrupts-the-live-disk.md)
- [A backup of a QEMU whose guest has migrated away saves a state that the disk never had](migrated-away-qemu-gives-a-mixed-disk.md)
- [`--qemu-disk` refuses a node of a QEMU that has no device or export](node-without-device-is-refused.md)
- [One shared or transient disk stops the backup of a whole machine](one-odd-disk-stops-a-machines-backup.md)
- [An optional floppy with no file makes a stopped domain's backup partial](optional-floppy-makes-a-stopped-domain-partial.md)
- [After a crash of QEMU, Meshvault's own bitmap makes `image restore` fail on the machine's qcow2 file](own-bitmap-stops-restore-after-crash.md)
- [`image restore` refused a cut qcow2 file that had been backed up](own-bitmap-stops-restore-into-cut-qcow2.md)
- [`backup --qcow2` writes into the device of a guest that libvirt is running, and breaks its image](qcow2-backup-corrupts-running-guests-device.md)
- [A qcow2 file that ended within a table was saved as zeros](qcow2-cut-inside-a-table.md)
- [A qcow2 image on a device that was too short was saved with zeros](qcow2-on-a-short-device-is-saved-as-zeros.md)
- [A backing file that is replaced while the guest runs is missed from its next start on, night after night](replaced-backing-file-is-missed.md)
- [`restore` deleted or replaced the overlay of a running guest](restore-deletes-overlay-of-running-guest.md)
- [`image restore` could not mend a compressed qcow2 file that had lost its end](restore-fails-on-cut-compressed-qcow2.md)
- [`restore` in a container replaced the disk of a guest outside it](restore-in-a-container-replaces-a-running-disk.md)
- [A restore into a damaged qcow2 exited 0 with wrong bytes](restore-into-damaged-qcow2-gives-wrong-bytes.md)
- [A restore overwrote the disk of a guest that it could not see](restore-misses-a-guest-that-it-cannot-see.md)
- [`restore` in a container replaced a running guest's disk on btrfs](restore-on-btrfs-replaces-running-disk.md)
- [`image restore` overwrote a mounted btrfs that was a qcow2 image's data file](restore-overwrites-mounted-btrfs-data-device.md)
- [`image restore` overwrote the mounted data file of a qcow2 image](restore-overwrites-mounted-data-file.md)
- [`image restore` overwrites an image file that is mounted](restore-overwrites-mounted-image.md)
- [`image restore` overwrites the block device of a guest that libvirt is running](restore-overwrites-running-guests-device.md)
- [`image restore` refused a qcow2 file that had lost its end](restore-refuses-a-cut-qcow2.md)
- [`restore` replaces the image of a running guest](restore-replaces-a-running-guests-image.md)
- [`restore` replaced the disk of a QEMU that had renamed its process](restore-replaces-disk-of-renamed-qemu.md)
- [`image restore` wrote plain bytes over a LUKS image](restore-writes-plain-over-luks-image.md)
- [`image restore` writes raw bytes over a device that holds qcow2, so the machine no longer starts](restore-writes-raw-over-qcow2-device.md)
- [`image restore` wrote raw bytes over a VMDK, VDI or VHDX image](restore-writes-raw-over-vmdk.md)
- [A domain that is brought back as the manual says reads old bytes from its former backing file](restored-domain-shows-old-backing-file.md)
- [A domain with a LUKS disk, brought back as the manual said, read its ciphertext](restored-luks-domain-reads-ciphertext.md)
- [A cut qcow2 file was refused even after a restore had mended it](restored-qcow2-is-still-refused.md)
- [A write to a running guest's backing file gives a snapshot of no one moment](running-guests-written-backing-file-gives-a-mixed-disk.md)
- [`--scratch` holds an encrypted disk's blocks in the clear](scratch-holds-an-encrypted-disk-in-the-clear.md)
- [An expired snapshot was freed under a running guest](served-snapshot-freed-under-its-guest.md)
- [A data file on a shared device was read from this host's cache](shared-data-device-is-read-from-stale-cache.md)
- [A domain that shared a disk with a running one was never backed up](shared-disk-stops-domains-backup.md)
- [A sliced disk that is restored straight onto its device reads shifted bytes](sliced-device-restored-in-place-reads-shifted-bytes.md)
- [If QEMU stalls for a minute as a backup is killed, every later backup of it fails](stalled-qemu-refuses-all-later-backups.md)
- [A stopped domain's backup leaves out a backing file that only its definition names](stopped-domain-saved-without-its-backing.md)
- [QEMU's own stream into a backing file fails a backup](stream-into-a-backing-file-fails-the-backup.md)
- [A restore wrote past the end of a slice](thin-image-overruns-its-slice.md)
- [A transient domain kept a bitmap from each start](transient-domain-piles-up-bitmaps.md)
- [After an upgrade, a raw disk changes its path in silence, and `latest` of the old path is stale](upgrade-leaves-latest-disk-stale.md)
- [`backup --qemu` leaves out a vhost-user disk without a word](vhost-user-disk-is-left-out-in-silence.md)
- [A write that bypassed QEMU was missing from every later snapshot](write-past-the-bitmap-is-missed.md)

## test/known/admin

- [A retired host's bucket, emptied with a new key, keeps a restore point](retired-hosts-emptied-bucket-keeps-its-points.md)

## test/known/clients

- [With `TMPDIR` full, a restore of many hard links passes its memory limit](hard-links-fill-memory-without-a-temporary-folder.md)
- [`image restore` takes about 400 MB for a scattered sparse disk](image-restore-passes-its-memory-limit.md)

## test/known/record

- [While one snapshot's file list is lost at every site, a site frees none of the packs whose users it can't tell.](lost-manifest-stops-upgraded-site.md)
- [A site that has lost packs frees nothing while another site is away](lost-packs-stop-collection-while-a-site-is-away.md)
- [A host can use its whole quota on each side of a cut](quota-once-on-each-side.md)

## test/known/storage

- [While a snapshot's file list was lost, a site freed no data of its host, not even of later backups](lost-locked-snapshot-keeps-garbage.md)
- [A rebuilt site refused all of S3 while any third site was away](rebuilt-site-refuses-buckets-while-a-third-is-away.md)

## test/lab/checker

- [The checker asked a long-paused server for its forgotten disk](checker-asked-a-sleeping-server-for-its-disk.md)
- [A site that lost its data folders could save one backup twice](lost-data-folders-save-a-backup-twice.md)

## test/locks

- [Ambiguous lengths and dates ended data](age-limit-takes-months-for-minutes.md)
- [A clock that was far ahead lengthened a lock beyond the longest lock](clock-ahead-lengthens-a-lock.md)
- [`forget --host PATTERN` stopped at a host on hold](forget-by-pattern-stops-at-a-host-on-hold.md)
- [Three gaps in holds by reason](gaps-in-holds-by-reason.md)
- [A slow clock let a backup escape a locking policy](slow-clock-escapes-a-locking-policy.md)

## test/monitoring

- [When two jobs of a dataset failed, `report` showed only the later one](later-failure-hides-another-jobs.md)
- [Any backup of a host ended the failure of a config file](other-job-ends-failure.md)
- [A viewer read a host's file names in `report` and `snapshots`](viewer-reads-names-that-a-glob-matched.md)

## test/offline

- [The manual's line for archives left out all but one job](archive-recipe-leaves-out-a-job.md)
- [`check --from` passed disks whose catalog was damaged](check-of-disks-passes-damaged-catalog.md)
- [`check --from` passed over a backup that the site had found damaged](check-of-disks-passes-lost-backup.md)
- [A rebuilt site's disks gave a freed snapshot as the latest](disks-offer-freed-snapshot-as-latest.md)
- [`export` confirmed a snapshot that the archive could not restore](export-confirms-snapshot-on-rot.md)
- [A repaired archive failed `check` for ever](repaired-archive-never-passes-check.md)
- [`TestDisksShowABackupThatTheSiteHadFoundDamaged` failed by chance](rot-test-missed-the-same-bytes.md)
- [`seed export` overwrote an archive that had lost its labels](seed-export-overwrites-unlabelled-archive.md)

## test/packaged

- [The package told an upgrader to restart nodes one at a time, which stopped the site](package-advises-rolling-upgrade.md)
- [The packaged nightly job saved a node's own disks into the mesh](packaged-job-saves-the-nodes-disks.md)
- [Under the packaged unit, a node was killed whenever it read a shard from a disk](packaged-unit-kills-the-node.md)
- [The packaged timer skipped one night a year in London and Lisbon](timer-skips-a-night-in-spring.md)
- [The packaged job killed a server that its `after` command had started again](unit-kills-what-after-starts.md)
- [Under the packaged unit, `disk add` failed with "read-only file system"](unit-makes-added-disks-read-only.md)

## test/scale

- [A renewal that crossed its backup's commit stopped all collection for half a minute](late-renewal-stops-collection.md)
- [`TestLife` failed on a taken port](test-of-life-loses-its-ports.md)

## test/security

- [`TestANodeIsRevokedByItsKeyAtASiteThatIsCutOffFromIt` failed by chance](added-node-is-used-before-it-runs.md)
- [An administrator's backup for a host left no audit entry](admin-backup-not-audited.md)
- [A change that was made again within a minute had no audit entry](audit-drops-repeated-change.md)
- [A long audit entry was cut in the middle of IDs](audit-search-misses-split-id.md)
- [`enrol` said "Kept" for a profile of another mesh, and `host add` overwrote one](enrol-keeps-profile-of-another-mesh.md)
- [Running hosts that `credential revoke --enrolled` has locked out are never `late`, and no alert fires.](enrolled-hosts-never-late.md)
- [One search wrote an audit entry for each snapshot](find-flooded-the-audit-log.md)
- [A host that a stolen node had forged became valid for good by renewing](forged-host-outlives-stolen-node.md)
- [`host list` hid a revocation](host-list-hides-a-swept-revocation.md)
- [A host whose enrolment was lost with its site is locked out by a second profile, and stays so after that is revoked as the message asks](host-of-a-lost-site-stays-contested.md)
- [A host never heard that a node was revoked](hosts-never-hear-of-a-revoked-node.md)
- [The hundredth administrator in a line was refused, with the hosts that they added](hundredth-rotation-locks-out.md)
- [`find` showed files of snapshots for which the audit log had no entry](identical-snapshots-read-unaudited.md)
- [A late copy of `trash empty` frees what was forgotten afterwards](late-trash-empty-frees-later-forget.md)
- [After a renewal on the day of issue, `credential list` had the wrong signer and so the wrong state](list-wrong-after-renewal.md)
- [A node that was revoked by a key that the site did not know was never refused](node-revoked-by-key-still-accepted.md)
- [A site that starts empty and cut off enters each earlier revocation in the audit log again, as the act of one of its nodes.](rebuilt-site-audits-revocations-again.md)
- [A `--reenrol` token enrolled a host that was retired after the token was written](reenrol-token-opens-a-host-retired-since.md)
- [A second machine that enrolled under a host's name ended the contest by renewing](renewal-ends-the-contest.md)
- [A host that a revoked node had signed became valid for good by renewing at a site that had not heard](renewal-outlives-revoked-node.md)
- [An enrolment that was repeated amid others had two entries in the audit log](repeated-enrolment-audited-twice.md)
- [Hosts that a node's revocation had locked out were never `late`](report-silent-on-locked-out-hosts.md)
- [A retired site's administrator removed the mesh's jobs and holds, and forgot its snapshots](retired-site-still-changes-the-mesh.md)
- [An administrator kept access after being revoked, by issuing a credential for a known key](reused-key-outlives-revocation.md)
- [Revoking hosts by a pattern exited 0 and revoked nothing, while the first site was rebuilding](revoke-by-pattern-at-a-rebuilding-site-revokes-nothing.md)
- [A node that had missed a revocation let the administrator change the site](revoked-admin-acts-at-lagging-node.md)
- [A revoked administrator restarts a site from a node that missed the revocation, restores files, and discards the backups confirmed since](revoked-admin-recovers-the-site.md)
- [Revoking a node left what its administrators had issued](revoked-node-leaves-second-generation.md)
- [A revoked profile restored files at a site that was put back on older disks](revoked-profile-works-at-restored-site.md)
- [A node that had missed a revocation let the operator or host go on reading](revoked-reader-at-lagging-node.md)
- [Other sites logged a site's administrator as a restorer](site-admin-audited-as-restorer.md)
- [A site's administrator who revoked by a pattern revoked none of the site's own hosts](site-admin-can-not-revoke-its-hosts-by-pattern.md)
- [One site's administrator stopped the backups of another site's hosts](site-admin-stops-another-sites-jobs.md)
- [One site's administrator could stop the backups at all sites with a quota](site-admin-stops-backups-elsewhere.md)
- [The administrator of one site turns off the test restores at every site](site-admin-stops-test-restores.md)
- [A token took a host's name at a cut-off site, and kept it when the sites met](token-takes-name-for-good.md)
- [A node that was stolen before its first start could not be revoked](unstarted-node-cannot-be-revoked.md)

## test/sim/invariant

- [A retired site lost its trash when it was taken back](taken-back-site-loses-its-trash.md)
- [The simulation's watcher skipped an entry](watcher-skips-an-entry.md)

## Without a test of that name today

- [`--ownership-by-name` left the numbers in ACLs](acl-ignores-ownership-by-name.md)
- [A path on the command line changes what a config file's patterns leave out](added-path-moves-config-excludes.md)
- [`after` dies half way if the reader of the backup's output leaves while it runs](after-dies-if-its-reader-leaves.md)
- [`after` ends half way if the backup's terminal or socket is closed](after-fails-on-a-closed-terminal.md)
- [`backup --config FILE PATH` saves none of the file's paths, with exit 0 and no warning, although the manual says that lists are joined.](argument-replaces-config-paths.md)
- [A step of `before` went on after `after` had run](before-script-outlives-after.md)
- [On btrfs, a backup leaves out a file that is replaced while its folder is listed](btrfs-listing-misses-replaced-file.md)
- [On a host where thousands of small files change each day, slow ransomware is noticed late or never, and a policy expires every good snapshot](busy-small-files-hide-ransomware.md)
- [A collection that met its cap reported no garbage left, and a new leader did not go on](capped-collection-is-forgotten.md)
- [A backup that had missed events vouched for its snapshot](churn-drowns-the-renames.md)
- [A config file's `./x` follows the working folder, and its `paths` the file](config-exclude-follows-working-folder.md)
- [A node that was cut off from its site raised no alert of its own](cut-off-node-raises-no-node-alert.md)
- [A node that was cut off used up an S3 client's three tries](cut-off-node-uses-up-a-clients-tries.md)
- [A site that was cut off silenced the alert for ransomware](cut-off-site-silences-ransomware-alert.md)
- [A date missed its last hour where clocks go forward at midnight](date-misses-its-last-hour.md)
- [`--before` was ignored beside a date](date-overrides-before.md)
- [The critical alert for a dead site cleared itself after a day, and none fired for a site that takes no copies](dead-site-alert-clears.md)
- [A user could not restore their own read-only folder with a default ACL](default-acl-blocks-restore-by-user.md)
- [`restore --delete` of a snapshot from an earlier release empties a folder on a disk that the snapshot does not name.](delete-enters-disk-with-earlier-snapshot.md)
- [A deleted bucket gave its Object Lock to the one that took its name](deleted-buckets-retention-locks-the-new-one.md)
- [After a folder was deleted during a harmless doubt, a policy expires every good copy of newer files that are slowly encrypted](deletion-blinds-the-slow-guard.md)
- [An image had the time of its device's node](device-image-has-a-dead-time.md)
- [`diff` shows `+` or `-` below a source that was not found](diff-below-missing-source.md)
- [`diff` showed other content for the same bytes](diff-calls-sparse-copy-changed.md)
- [`diff` showed the files of an unreadable folder as removed](diff-calls-unread-files-removed.md)
- [`diff ID latest --host NAME` compared with another dataset](diff-with-host-leaves-the-dataset.md)
- [While a job was in doubt, a policy kept no good copy of newer files that were slowly encrypted](doubt-leaves-newer-files-unguarded.md)
- [The drill accepted the loss of disks that it was about to bring back](drill-accepts-the-loss-of-returning-disks.md)
- [The drill's reader of served disks delayed its handshake](drill-delays-its-nbd-handshake.md)
- [A policy kept one snapshot too many of a dump that does not compress and always has the same size](dump-of-one-size-keeps-a-snapshot.md)
- [After an operator gets a site's earlier data back as `status` says, the whole site calls itself old machines and refuses backups.](earlier-life-comes-back-as-old-machines.md)
- [A site that was rebuilt on some of its machines loses its new backups if the other machines start first after a power cut.](earlier-life-displaces-rebuilt-site.md)
- [After an operator gets a site's earlier data back, the site calls itself old machines and refuses backups if one node stays down](earlier-life-needs-every-rebuilt-node.md)
- [An edited file that was moved into a remade folder was left out with exit 0](edited-file-in-a-remade-folder-is-lost.md)
- [After one photo was edited, a policy expires every good copy of newer photos that are encrypted and renamed](edited-photo-blinds-the-guard.md)
- [On a host whose backups count as shrunken, ransomware after one empty backup is not flagged, and a policy expires the intact ones.](empty-night-disarms-shrunken-host.md)
- [On a host that has shrunk, one empty night hides slow ransomware, and a policy expires every good snapshot made since it shrank.](empty-night-hides-slow-ransomware.md)
- [An `--exclude` was ignored for a source behind a symlink in another source](exclude-lost-behind-saved-link.md)
- [`export --to s3://…` confirmed a copy, and wrote a local folder](export-to-url-fills-a-local-folder.md)
- [A saved file that was copied, deleted and only then closed gave way](file-deleted-while-open-counts-as-unread.md)
- [A saved file that had moved to another disk gave way to a new one](file-moved-to-another-disk-gives-way.md)
- [A site with the mark of a first start went on alone beside a running site of another version](first-start-takes-other-version-for-down.md)
- [A site that took no copies and was 1,000 snapshots behind never collected by itself](full-site-never-collects.md)
- [A host is flagged as rewritten because it keeps 7-Zip files beside documents that rotate](growing-archive-called-ransomware.md)
- [Dated exports that grow evenly keep a job unusual, and a policy then expires every good copy of newer photos that are encrypted](growing-exports-blind-the-guard.md)
- [After a night on which photos were added, ransomware that takes two nights is never flagged, and a policy expires every good snapshot.](growth-hides-ransomware.md)
- [Slow ransomware that renames its files is never flagged on a host that gains files at the same pace, and a policy expires every good snapshot.](growth-hides-renaming-ransomware.md)
- [A host was flagged as rewritten because encrypted files of the size of its gzip dumps gather beside them](gzip-dump-beside-gpg-files-flagged.md)
- [An import of `restic backup .` gave the folder to root with mode 700](import-restic-invents-folder-mode.md)
- [`import-restic` skipped the originals of rewritten snapshots](import-restic-skips-the-original-of-a-rewritten-snapshot.md)
- [Ransomware that slowly encrypts and renames photos is not noticed if its files begin with any known signature, and a policy expires every good snapshot](kept-header-hides-renamed-photos.md)
- [A policy keeps an old snapshot because Excel files pile up beside photos that rotate](kept-reports-hold-back-expiry.md)
- [The scripts of known issues raced the product](known-issue-scripts-raced-the-product.md)
- [`hold --last-good` said nothing of a host whose snapshots were all in the trash](last-good-passed-over-a-host.md)
- [`latest:/home` restored the empty mount point of another dataset](latest-path-picks-empty-mount-point.md)
- [`latest:/home` restored only the corner of it that another job saves](latest-path-picks-smaller-job.md)
- [Ransomware that slowly encrypts photos in place is not noticed if it adds over 1 KiB to each, and a policy expires every good snapshot](long-footer-hides-encrypted-photos.md)
- [`latest --path` passed over a snapshot with a long list of paths](long-list-makes-latest-stale.md)
- [With a long list of paths, a restore replaced a symlink that led to them](long-list-restore-replaces-links.md)
- [Of two restores into one target, one can put the other's unfinished file under the real name](losing-restore-leaves-unfinished-file.md)
- [`ls latest PATH` denied a path that `dump latest` found](ls-latest-misses-other-dataset.md)
- [A made-up folder passed for a real one](made-up-folder-resets-owner.md)
- [`--map-path` gave a parent the mode and owner of an unrelated folder](map-path-lends-parent-mode.md)
- [`--map-path` refused a path with `=`](map-path-refuses-equals-sign.md)
- [A backup misses an edit that is made through a lasting mapping of a file on tmpfs, and exits 0.](mapped-edit-on-tmpfs-is-missed.md)
- [A lock made a merge bring deleted objects back under new version IDs](mixed-sites-bring-objects-back.md)
- [A file that was open in a mount failed when its snapshot was freed](mount-loses-freed-snapshot.md)
- [`mount --allow-other` shows a private folder that was stored as `/`](mount-opens-folder-mapped-to-root.md)
- [`mount --allow-other` shows a private folder that an earlier release stored as `/`](mount-opens-root-of-older-snapshot.md)
- [On a host that is always partial, a policy expires the last copy of a moved folder that can only be listed, or whose new parent becomes unreadable](moved-unreadable-folder-loses-its-trail.md)
- [One restored file replaced another whose name differs in case](names-differing-in-case-overwrite.md)
- [A private folder that was restored onto a new disk became readable by all](new-disk-loses-folder-mode.md)
- [A policy expires the last copy of an unreadable folder after eight others were unreadable for a while](ninth-unreadable-folder-expires.md)
- [No alert fired for a host whose snapshots were all in the trash](no-alert-for-a-host-in-the-trash.md)
- [A restore of a `--one-file-system` backup removed a mount point's ACL](one-file-system-drops-acl-on-the-way.md)
- [If a folder of slowly encrypted photos was missing for one backup, a policy expired the last snapshot from before the attack](one-night-away-ends-the-guard.md)
- [A node whose first disk is too small counts as one of the two that may be lost](one-small-disk-counts-as-a-third-loss.md)
- [A node did not say that its neighbours ran another version](other-version-goes-unreported.md)
- [An S3 download was reset if its client paused for over 30 s](paused-download-is-reset.md)
- [Ransomware that pauses for one backup is never flagged, and a policy expires every good snapshot.](paused-ransomware-unflagged.md)
- [A policy expires every good snapshot if photos are slowly overwritten with text or zeros](photos-overwritten-with-filler.md)
- [After many subvolumes, a saved file in a plain btrfs folder gave way](plain-btrfs-unheard-after-many-subvolumes.md)
- [An ID prefix that also matched a snapshot on its way restored another snapshot](prefix-ignores-pending.md)
- [A qcow2 file that had lost part of its last cluster was saved with zeros there](qcow2-cut-in-its-last-cluster-passes.md)
- [In or beside a btrfs subvolume, a saved file that moved to another disk gave way](reads-unheard-beside-a-subvolume.md)
- [A shrunken host that grew again during an attack lost its last good snapshot](regrown-host-loses-last-good.md)
- [Similar files that are renamed and slightly edited are flagged as rewritten](renamed-exports-called-rewritten.md)
- [Without root, a file that was renamed all the time evaded the backup](renamed-file-evades-backup-without-root.md)
- [Ransomware that renamed over a fifth of the names under a job's wildcard was not flagged](renamed-sources-hide-ransomware.md)
- [On a host that is always partial, a policy expires the last copy of an unreadable folder once a folder above it is renamed, if its own name or time changes too](renamed-unreadable-folder-expires.md)
- [`restore --target /mnt --exclude /mnt/data` also left out /data](restore-exclude-hits-another-folder.md)
- [`restore-hosts` exited 0 where it had guessed which sources were deleted](restore-hosts-guesses-in-silence.md)
- [`restore-hosts` brought back a name that a shell's wildcard no longer matched](restore-hosts-revived-what-a-shell-matched.md)
- [Restoring a file that the backup could not read exited 0](restore-of-unsaved-file-succeeds.md)
- [A running site that has yet to be upgraded is retired without `--force`, and `site lost` says that nothing is lost while it holds the only copy of new backups](retire-mid-upgrade-needs-no-force.md)
- [Root that may not set an owner got exit 1 for a complete restore](root-without-chown-fails.md)
- [A saved file that was renamed, and then moved to another disk, gave way with exit 0](rotated-then-archived-file-raises-no-alarm.md)
- [A policy keeps an old snapshot of an ordinary folder in which files of mixed formats come and go](rotating-uploads-never-expire.md)
- [The script on brimful disks failed its set-up by chance](script-on-brimful-disks-failed-by-chance.md)
- [Ransomware that leaves a new name under a wildcard is not flagged if a second job of the dataset saves one of the same paths.](second-job-hides-ransom-note.md)
- [The test of a seed disk's secrecy could not fail](seed-test-looked-for-a-secret-it-never-saved.md)
- [Six seconds of silence failed a fenced host's backup](short-silence-fails-a-fenced-hosts-backup.md)
- [Ransomware that encrypts and renames numbered documents of one template is not flagged if it leaves one of them, and a policy expires every good snapshot](similar-neighbour-hides-ransomware.md)
- [The simulation played some seeds differently from run to run](simulation-plays-seeds-differently.md)
- [Ransomware that slowly encrypted and renamed photos was not noticed, and a policy expired every good snapshot](slow-attack-renames-photos.md)
- [Where a hard link could not be made, a small file was not copied](small-hard-link-not-copied.md)
- [Restoring a sparse disk of 2 TiB to qcow2 takes half a minute](sparse-qcow2-restore-is-slow.md)
- [The test of sites that mend each other gave up in about one run in 25](test-of-mending-hangs-now-and-then.md)
- [`test-restore` passes without reading a job that has one snapshot, over eight days old](test-restore-skips-job-that-ran-once.md)
- [A test asked for a scrub before the node had its shards](test-scrubs-before-the-shards-arrive.md)
- [A policy expires the last copy of an unreadable folder of symlinks and empty files](unreadable-folder-of-links-expires.md)
- [A policy expires every good copy of a folder that is unreadable for a night and comes back encrypted](unreadable-folder-returns-encrypted.md)
- [Replacements never join a recovered site if `kit rebuild-site` was run and its folders were not used](unused-rebuild-shuts-out-replacements.md)
- [`restore --verify` said "verified" of files that never reached the disk](verified-but-never-written.md)
- [A wiped site believed the kit's mark of a first start](wiped-site-with-first-start-says-healthy.md)
- [`dump --archive zip` dated a file of 1970 in 2098](zip-dump-has-wrong-dates.md)
- [Logs that rotation had compressed were flagged as rewritten](zipped-logs-flagged-rewritten.md)
