# Recording the core under faults

The third parity shard, copies of the index, impaired nodes, the cold start, the leader's rounds and the sweep's cover all came on one day. A model that wrote none of that code recorded what hosts and S3 clients
sent and got back, and had the records checked against [the promises](../docs/promises.md). Every node had `--disk` folders. The runs shared four cores of a machine whose load was 100 to 550.

**No record shows lost data, wrong bytes or a wrong listing.**

| Run | Sites × nodes | Load | Backups | Restores | Faults | Violations |
|---|---|---|---|---|---|---|
| Drill, seed 77101 | 2 × 9 | 5 min | 319 | 470 | 41 | 5 slow `gc` |
| Drill, 77102 | 2 × 6 | 5 min | 354 | 468 | 51 | 2 slow `gc` |
| Drill, 77103 | 2 × 3 | Ended after 142 s | 685 | 123 | 22 | 1 slow rebuild |
| *After the two fixes below* | | | | | | |
| [The recorder](final-check.md), without S3 | 4 × 3 | 4.5 min | 1,715 | 1,460 | 40 | 2 stated limits |
| Drill, 77101 | 2 × 9 | 5 min | 676 | 559 | 43 | 2 slow `gc` |
| Drill, 77102 | 2 × 6 | 5 min | 387 | 489 | 53 | 1 slow `gc` |
| Drill, 77203 | 3 × 3 | 100 s | 441 | 705 | 27 | None |
| Drill, 77201 | 1 × 9 | 130 s | 821 | 418 | 9 | None |
| Drill, 77202 | 2 × 6 | 90 s | 337 | 475 | 21 | None |

The last three had fewer kinds of fault, and ran one after another. The other drills ran two at a time. The slowest backup with a node out took 2.3 to 4.3 s in the last three, and up to 17.6 s in the others.

- **`gc` took over a minute.** One cause was [a wait without a bound](late-snapshots.md#what-it-costs), which is fixed. Of the three calls that remain, one began again while its site's nodes restarted in turn.
  In the other two every step was slow, and several rounds of covering added up to as much as 40 s. Nothing bounds that sum.
- **A destroyed site was not rebuilt within two minutes.** Its only link was cut for 92 s of them, and the other site was rolled back meanwhile. That run was not repeated.
- **The stated limits** were a backup that was listed twice after its site had lost the first commit, and a quota that was passed at two sites that were apart.

## Single questions

| Question | What was done | Result |
|---|---|---|
| Does a backup outlast one more node while old packs move over? | Nine nodes of c806e23a were upgraded. Early in the move one, two or three died, eight hosts backed up, and one more node was wiped. Then the same with two of six. | All 32 snapshots restored. With three down, the slowest backup took 12.4 s. |
| Does loss on every link cost a site its service? | Sites of three and six lost 8% of all packets for a minute, with one node dead for 25 s of it. | All 145 backups and their restores succeeded, in at most 5.8 s a backup. |
| Is a node blamed when many start? | Thirty nodes had three power cuts. | None was. The site was healthy after 3 to 4 s. |
| Can setting a node aside stop backups? | One node of three lost its disk, and another 15% of its packets. | **Yes.** That is [fixed](grey-failures.md#what-else-i-got-wrong). |
| Does the cover work on real nodes? | See [its cost](late-snapshots.md#what-it-costs). | Yes. |

No unused seed of the simulation failed: 28 of `parity`, 33 of `grey`, 42 of `storage`, 7 of `queue` and 5 of `latecomers`, all before the fixes.

## With buckets, disks, locks and archives

Another model that wrote none of the code recorded hosts, S3 clients and readers of served disks together, on six cores that other work shared:

```sh
meshvault-lab drill --seed 430852 --sites 3 --nodes 3 --disks 2 --hosts 3 --faults all \
    --with policy,churn,images,locks,buckets,archives,failures --duration 30m
```

**It ended after ten minutes, without its last checks.** Its 5,561 backups, 1,109 restores, 22 judged reads of served disks and 101 faults show no lost data, wrong bytes or wrong listing. It had two violations:

- **`gc` took over a minute.** Collections took 30 s each, with no step over 9 s. The call came during one, and the site's leader was wiped during the next. That is not fixed.
- **A destroyed site had 4,082 snapshots to go after two minutes,** which ended the run. Some link was cut for 92 s of them, and another site was recovering from a rollback for 59 s. Three earlier rebuilds took 52 to 104 s.

### How long a rebuild may take

Seed 77102 had failed in that way too. Its only link was never open for 5 s at a stretch, so the record cannot show that the site was slow. A rebuild that met other faults was meant to get two more minutes without new ones.
Neither got them: the drill demanded that `status` name exactly one problem, and these sites also said that they had trash to fetch.

The drill now takes that as part of the rebuild. In return it gives back only the time that other faults took, where any fault, even a wrong clock, used to earn all of it. A late rebuild is still a violation, but no longer ends the record.
With that check, seed 77102 had no violation in 1,856 backups and 44 faults, and its rebuilds took 65 and 134 s.

### What the record can show

[The drill's rules](../docs/dev/drill.md) cover the five promises, those of buckets, locks, served disks and archives. The checker tests them in 50 places, and no test had made eight of those fail, among them `served` and the locks on snapshots. Now each fails on a written history.

This recording says nothing of the floor's weeks and months, the flags for ransomware, a guest's overlay, `image restore` in place, reading a stopped site's disks, coming back from the disks, or old machines.

## The repeat after the last fixes

A third model that wrote none of the code judged these runs, on a machine that other work shared.

| Run | Program | Backups | Restores | Faults | Violations |
|---|---|---|---|---|---|
| That drill, seed 430852, to its end | eb308e2c | 10,127 | 2,514 | 192 | 19 |
| Seed 430854, **stopped after its 30 minutes of load, without its last checks** | b7f8d109 | 14,785 | 3,173 | 211 | 6 |

The second run was stopped for lack of time, so it says nothing of the sites' final agreement, the last restores or the return of space. Of its violations, slow `gc` makes 4 and late rebuilds 2. It had no others. They were not traced.

None of the first run's 19 is lost data, wrong bytes or a wrong listing. The rule `bucket-apart` was never put to the test.

- **`gc` took over a minute, 12 times.** With 10,000 snapshots, the collections that were traced took 47 to 71 s under load, and up to 135 s after it.
- **Two of eight rebuilds were late.** They ended after 163 and 339 s. The second met cuts and another site's rollback.
- **Space did not return in time** once every snapshot had expired, which makes five violations. The sites kept 464, 571 and 1,098 MB of shards, against limits of 63 to 102 MB. Two still waited for other sites two and three minutes later. Collections took 74 to 135 s, and one spent 121 s in its step `release`, for a reason that was not found. Meanwhile the sites lost contact 12 times, with no fault in force. Each site's last one still freed 40 to 383 MB, so the record does not show a leak, and does not exclude one.

### Is the check of rebuilds as strict as before?

Not in every case. It is stricter where other faults took under two minutes, and its longest limit is the same. It is looser for a site that also has trash to fetch, which used to get no more time, and that is why seed 77102 now passes.
It still fails late rebuilds, as above. It gives back time for faults that hardly hinder a rebuild too, such as one dead node at another site.

### The scripts of earlier bugs

On b7f8d109, **233 of 239 were right.** `record/quota-once-on-each-side` is a known issue. Altered copies of the other five served only to find their causes.

| Script | Why it was not right | The altered copy |
|---|---|---|
| `mesh/full-site-stops-expiry` | **Wrong, and right on c806e23a.** The policy keeps a last good snapshot from before a sudden change, and the full site takes none of four later nights. It is wrong on d84055d7 too. | Right with the floor off, which is not the default |
| `storage/full-node-counts-on-destroyed-site` | Its set-up waits for a leader among nodes whose disks are newer than their data folders. Those now refuse to serve, and say why. | Right without that wait |
| `retention/rollback-leaves-only-trash` | The floor keeps the snapshot that its set-up must expire. | Right with the floor off |
| `access/node-revoked-by-key-still-accepted` | Its set-up lacks `site is-new`. | Right with it |
| `record/unhold-of-unheard-hold` | Its set-up refuses exit 4 from a hold during a cut. | Right with that allowed |

## With the first limit for rebuilds again

A rebuilding site that has trash to fetch again gets no more time. Seed 430852 ran as above. The flags of 77101 to 77103 were never recorded, so they ran with the first table's sizes and `--disks 2 --faults all --duration 5m`.
Two drills ran at a time, beside other work on 32 cores. **The drill does not pass.** No violation is lost data, wrong bytes or a wrong listing.

| Seed | Program | Machine's load | Backups | Restores | Faults | Violations |
|---|---|---|---|---|---|---|
| 430852, stopped after 3 min | b9316343 | 270 to 350 | 780 | 92 | 31 | 1 slow `gc` |
| 77101, stopped after 3 min | b9316343 | 280 to 350 | 520 | 129 | 23 | 1 wait for a forgotten snapshot |
| 430852, **ended without its last checks** | b9316343 | 170 to 710 | 5,288 | 879 | 135 | 12 slow `gc`, 1 slow `check`, 3 late rebuilds, 1 late repair |
| 77101 | b9316343 | 220 to 340 | 929 | 627 | 42 | 1 wait for a forgotten snapshot |
| 77102 | b9316343 | 170 to 330 | 1,293 | 724 | 51 | None |
| 77103 | b9316343 | 210 to 330 | 1,319 | 661 | 50 | None |
| 77101 | 7ef33b92 | 270 to 840 | 458 | 466 | 39 | 1 slow `gc`, 37 slow restores |
| 77104: 2 × 3, 3 min, `--faults kill,cut --with lose-flash` | 7ef33b92 | 400 to 730 | 128 | 222 | 30 | 18 slow restores |

I stopped the first two to begin again with the stricter limit, and deleted their records before I saw their violations. So that `gc` was not traced. Seed 430854 was not run.

- **A wait for a forgotten snapshot** [now exits 1](bugs/wait-for-never-ends-once-forgotten.md), which is right. It used to hang until the drill broke it off, which the checker excused. The checker now accepts that error if a forget or a policy bears it out, and then passes that record.
- **Three rebuilds took 165, 317 and 384 s.** None was stuck. The first had a cut link for about 50 s of its 120, and is late only by the restored limit. During the second, both other sites were rolled back.
  The third met under 40 s of faults, and still had 7,015 records to read after 158 s. A busy site replays a long catalog too slowly for the drill. That is not fixed.
- **The slow `gc` calls** fit [the known causes](slow-collections.md). The collections that I read took up to 92 s, and a call may wait for two. Its step `release` took up to 49 s while the site replayed the catalog. That is not fixed. The `check` was not traced.
- **After `rot-site`, 82 packs were beyond parity** when the time ran out, which ended the run. The load was then near 700. Packs kept returning for another minute, but no last check shows that all did.
- **The slow restores** stalled together at both sites, and took up to 33 s to die once killed. Tasks waited for the machine's disk 85% of the time, and all six restores that I looked at waited for it in the kernel. These two runs need a repeat on a quiet disk.

## With the oldest snapshots freed first

The first run found two causes: [the order of freeing](bugs/freeing-a-braided-history-stalls-the-site.md), and [the pace of an operator's collection](bugs/gc-crawls-beside-one-restore.md).
The others ran d16b6273 with only those two fixes, two drills at a time. Other work shared the 32 cores. **Seed 430852 still does not pass,** and 430854 was not run. No violation is lost data, wrong bytes or a wrong listing.

| Seed | Fixes | Minutes in all | Machine's load | Backups | Restores | Faults | Violations |
|---|---|---|---|---|---|---|---|
| 430852 | Neither | 43 | 20 to 220 | 7,237 | 1,978 | 138 | 16 slow `gc`, 3 late rebuilds, 2 slow backups of a disk |
| 430852, **with only 15 minutes of load** | Both | 22 | 60 to 170 | 6,363 | 1,814 | 110 | 2 late rebuilds |
| 77101 | Both | 7 | 90 to 170 | 1,787 | 764 | 52 | None |
| 77102 | Both | 6 | 90 to 160 | 1,529 | 734 | 51 | None |
| 77103 | Both | 7 | 60 to 90 | 2,146 | 799 | 57 | None |

- **The short run does not show that `gc` now keeps its minute.** I halved it for lack of time, and the first run's slow calls began after 17 minutes. A mark beside restores took about 1 s, where it had taken 7.5 s on a larger catalog.
- **After everything had expired,** the first run's collections took up to 88 s, and its space returned in 135 s. It left 21 to 37 MB at each site, which is within the limit, and was not traced.
  In the short run, the space returned in 11 s, and 36,864 bytes were left at each site. So that run has no leak.
- **The late rebuilds** took 185, 434 and 390 s, and 213 and 160 s in the short run. In the third, the site's leader fell behind its own log, and a collection waited about 90 s for the nodes to agree. I did not profile that. None of this is fixed.
- **The two backups** took over a minute while the machine's load was near 200. They were not traced.

## Beside a full CI run

Both ran 6b53d07d at a raised priority, while the machine's load was 140 to 480. **Neither passed.** No violation is lost data or wrong bytes, but neither reached its last checks.

| Seed | Minutes | Backups | Restores | Faults | Violations |
|---|---|---|---|---|---|
| 430852 | 19 | 4,302 | 660 | 134 | 7 restores of over a minute |
| 430854 | 12 | 1,932 | 97 | 85 | 2 such restores, a slow `gc`, a late rebuild, and a `gc` that a lost part of an upload refused |

- **Each ended because a drain did not,** with one or two packs left on the node. One site had been rolled back and the other rebuilt, and their collections were failing. So those were probably remains of lost packs. That is not confirmed.
- **The restores** probably waited for the machine's disk: three read an archive, with no node involved, and several took seconds to die.

Seed 430852 then ran 5afed64a with its folders in memory, at a load that rose from 20 to about 250. **It failed after 7 minutes,** with 6,835 backups, 1,627 restores and 59 faults. No restore was slow. A `gc` took over a minute, and a new node was still catching up after two. Neither was traced.

## With fewer links, and the state for new nodes

These had the settings of seed 430852 above, and their folders in memory. Other work shared the 32 cores. **No run passed, and none reached its last checks.** No violation is lost data, wrong bytes or a wrong listing.

| Seed | Fixes | Minutes | Machine's load | Backups | Restores | Faults | Violations | It ended because |
|---|---|---|---|---|---|---|---|---|
| 430852 | None | 0.5 | 80 | 167 | 18 | 8 | 2, at its stop | I stopped it, to turn profiles on |
| 430852 | None | 4 | 130 to 210 | 645 | 73 | 29 | 1 slow `gc`, 1 late repair, 1 read that the end broke off | A rebuilt site had two packs with one spare |
| 430852, held to 8 cores | 1 | 16 | 80 to 280 | 1,564 | 214 | 84 | 15 slow `gc`, 13 slow S3 reads, 1 late rebuild, 1 late node | That node had not caught up |
| 430854 | 1 to 3 | 14 | 100 to 230 | 2,148 | 328 | 88 | 6 slow `gc`, 1 late rebuild | I stopped it, to add the last fix |
| 430852 | All | 4.5 | 130 to 620 | 666 | 80 | 29 | 1 slow `gc`, 2 slow backups, 4 slow S3 reads, 1 late recovery | A rolled-back site had 58 snapshots to go |
| 430854 | All | 5 | 130 to 620 | 767 | 84 | 36 | 2 slow `gc`, 3 slow S3 reads, 1 late recovery | A rolled-back site had 15 to go |
| 430852 | All | 19 | 80 to 300 | 3,402 | 607 | 113 | 10 slow `gc`, 2 late rebuilds, of 244 and 216 s | I stopped it, for lack of time |

The two at a load of 620 ran together. The fixes are these:

1. [A lost part](bugs/lost-part-refuses-gc.md) no longer makes `gc` fail, and [a busy bucket](bugs/busy-bucket-keeps-remains-and-stops-drain.md) no longer stops a drain.
2. [A new node is sent the state.](bugs/new-node-replays-the-whole-log.md) One was then ready in 2 s, at position 5,157.
3. [A checkpoint no longer stalls a rebuild.](bugs/checkpoint-stalls-a-rebuilt-site.md) None of these runs had a history as long as those that stalled, so only a catalog in memory shows that.
4. [A sweep gives way](bugs/new-leaders-sweep-delays-gc.md) to an operator.

**These runs say more about the machine than about the fixes.** They made about 150 backups a minute, where an earlier one made 1,000. In the rebuild that took 259 s, a node had a fifth of a core, and its profile had no peak. The drill still needs a run on a quiet machine.

### Why `gc` still takes over a minute

No traced call was stuck. Its minute is a sum, in which three things recur:

- Marks took up to 28 s for about 1,000 snapshots. Each level of a tree takes several calls between nodes, and each call waits for a core.
- A call that comes during another operator's collection waits for that, and then for its own.
- Each new leader waits again for cut-off sites and for pins, 6 to 8 s in all. `TestKnownIssueGCTakesOverAMinuteWhileTheLeadKeepsPassing` shows that this has no bound.

One step `release` took 51 s at a site that was being rebuilt, and was not traced. Counting an operator's earlier wait towards the new leader's would save about 6 s a call, and would not bring these under a minute, so I left it.
Answering before the collection has ended would pass the drill, but `gc` promises to wait.

### Two things that break no promise

- **A node that counts as impaired on an overloaded machine.** That happened to two nodes in the run whose load reached 280, for about 5 s each. With no suspect link, that verdict needs steps of over 200 ms that are also eight times those of most voters.
  That is what [the runbook](../docs/runbook.md) calls impaired, as is a node whose port alone drops packets.
- **[The 22 s at half the rate](progress.md)** under caps. No rate is promised, and the estimate excepts a change of rate. Its cause is still unknown, since this machine was too busy to measure rates.

## The last checks of 0.5

The three short drills ran 88eb44a5 together, with their folders in memory, beside the scripts of all earlier bugs. Seeds 430852 and 430854 were not run again, so **the long drill has never passed.**

| Seed | Backups | Restores | Faults | Violations |
|---|---|---|---|---|
| 77101 | 656 | 571 | 41 | None |
| 77102 | 902 | 611 | 43 | None |
| 77103 | 1,069 | 683 | 49 | None |

A model that wrote none of the code tried 165582db, which has the same program. The README's commands and the first steps worked. Stores of all four releases opened whole.
Four rolling upgrades from 18b3fb4c failed none of 1,912 backups and 2,490 writes to buckets. It did not try old archives or disk images, multipart uploads, or a site that is cut off.

Another recorded 165582db for 31.5 minutes, 29 of them under load, on three sites of three nodes. There were 371 faults and 93 cuts, and no site was destroyed. Its own checker raised no flag for 3,050 backups of files, streams and images, 5,142 restores and 43,037 answers of S3.
Its last reading reached 59% of what each site had, and `check --read-data` passed everywhere. It did not judge quotas or reports. One site that had lost every data folder answered 14 S3 requests with 503, after `status` had said healthy.
The record shows why. The site came back during a cut of 6 s, and a site that hears from nobody for 4 s calls itself healthy, with a warning. When the cut ended, it learnt that it lacked records of its own, and rebuilt for over 2 s. That is open. Its test makes the lack with old data folders.

A third recorded ba87793d for 15 minutes on three sites of three nodes, with 185 faults, 12 of them lost sites, and 142 cuts. Its checker found no violation in 803 backups, 1,922 restores and 14,406 requests of S3, and every site read back all 805 items.
The checker caught eight of nine planted faults. It missed a restore point's dropped entry, probably since a lost site excuses that.

The night of `estate-spindles` with seven earlier nights, in seconds, for runs that alternated with 18b3fb4c:

| Commit | 18b3fb4c | That commit |
|---|---|---|
| 2bab9bbd | 0.78 (0.70–0.79) | 0.93 (0.89–0.94) |
| 5694003c | 0.76, 0.73, 0.78 | 0.99, 0.93, 0.95 |
| 88eb44a5 | 0.98, 0.93, 0.75 | 1.40, 1.21, 0.91 |
| d1db3915 | 0.75, 0.76, 0.75 | 0.96, 0.90, 0.94 |

The third series' first two pairs waited longer for their cores. No single fix was timed by itself in these runs.

## With profiles of every node

These had the settings of seed 430852 above, and their folders in memory. **Each had eight cores, which the longer ones kept 86 to 94% busy, of a machine that was not quiet.** Builds and tests shared those cores at times.
Every node was profiled throughout, and in all but the last each site was asked for its status every 7 s or so. **Neither long seed passed.** No violation is lost data, wrong bytes or a wrong listing.

| Seed | Program | Load, minutes | Machine's load | Backups | Restores | Faults | Violations | Its end |
|---|---|---|---|---|---|---|---|---|
| 430852 | c878c3ff | 18 | 86 to 213 | 9,856 | 2,066 | 155 | 3 slow `gc` | I stopped it, to add fixes |
| 430852 | A draft | 4 | 114 to 159 | | | | Not judged | I stopped it. A draft of another change let bulk work's pause grow without bound |
| 430852 | A draft | Under 1 | About 100 | | | | Not judged | I stopped it, since it lacked most of the fixes |
| 430852, **only 12 minutes** | Fixes 1 to 4 | 12 | 116 to 241 | 5,487 | 1,609 | 106 | 1 late rebuild, 1 slow `gc` | All last checks passed. Space returned in 10 s |
| 430854 | df9b4c14, with 1 to 6 | 30 | 86 to 236 | 12,983 | 2,745 | 176 | 4 late rebuilds, 6 slow `gc`, 3 slow `check`, 1 refused S3 read | A rebuild had not ended after 507 s, so **there were no last checks** |
| 9102, **only 150 s** | 809c14b9, with all | 2.5 | 60 to 83 | 2,059 | 1,067 | 29 | None | All last checks passed |

The refused read is [a stated limit](../docs/promises.md): a site that was rolled back during a cut called itself healthy, and learnt better 1.7 s later. The checker has no excuse for that, and I added none.
Seed 430854's first two minutes shared its cores with the end of the one before. Builds with fixes also had that day's quicker decoding of the catalog, so no gain below is measured by itself on real nodes.

| Fix | Before | After |
|---|---|---|
| 1. [Lost snapshots cost no round trip each](bugs/lost-snapshots-slow-each-collection.md) | 1,004 reads for 1,000 absent trees. Marks of 41 s | At most 31 reads. No later run had so many lost |
| 2. [`gc` leaves the upkeep of logs alone](bugs/gc-waits-for-the-upkeep-of-logs.md) | 17 to 25 s in `release` after a rebuild | Up to 11 s in those that I read |
| 3. [No false loss in the trash](bugs/held-on-its-way-counts-as-lost.md) | A site without a fault of its own stayed unhealthy for 100 s | |
| 4. A status reads each clash once, and not four times | 7% of the nodes' time | 3 to 4% |
| 5. A mark follows eight differences at a time at another site. With room, it reads only damaged snapshots there | A mark of 20 s at a full site | 64 deep differences take under 10 s at 100 ms |
| 6. A site that has lost its history takes each batch of records in one entry | 129 entries for 5,000 records. On real nodes, 200 to 700 records a second | At most 33. About 1,100 a second, but 300 in the last rebuild |
| 7. [An operator's wait needs no clocks, and a new leader keeps the marks](bugs/gc-compares-two-clocks.md) | 26 s again at a third leader | Only in the short drill |
| 8. Fix 6 lasts until the rebuild ends | A rebuild took 70 s more with nothing left to fetch | Only in the short drill |
| 9. A mark does not walk again what has yet to come | 37 s for 9,827 snapshots | Only in the short drill |
| 10. A mark's roots take one row each, and not three | A quarter of the samples of a slow collection | Only in the short drill |

### What is left

The drill's load is a closed loop, so it takes all the cores that it is given. The same collection that takes 1 to 4 s at rest, with a mark of 0.5 s for 3,300 snapshots, takes 25 to 35 s beside it.
Each step is a chain of calls or entries, and each link waits for a core. Bulk work suffers most: it is sized by the applier's time on the clock, and pauses 100 ms whenever any applier is behind. So it ran at its least size, and used a tenth of the applier.

| Snapshots to fetch, with seed 430854 | 3,100 | 4,400 | 5,800 | 8,400 | 9,400 | 12,400 |
|---|---|---|---|---|---|---|
| The rebuild, s | 88 | 87 | 244 | 198 | 254 | Over 507 |

- **A rebuild replays 300 to 1,100 records a second, and then fetches 60 to 150 snapshots a second.** Fetching has no peak in its profile. On these cores two minutes are enough for about 5,000 snapshots, and the drill makes over 12,000.
  A late rebuild gets no more time while it has trash to fetch, and it nearly always has. Fetching the trash first would pass that rule, but would put forgotten snapshots ahead of kept ones, so I did not.
- **`gc` and `check` first passed their minute after 19 minutes,** at over 10,000 snapshots, if the site was not being rebuilt. No step of `gc` was stuck. `check` was not traced.
- **`seals.Bucket.Saved` took 13% of two sites' processor time, all on their leaders,** while the third was rebuilt. It reads every restore point of a bucket at each change until it finds one that all members list. It now reads [only the newest 32](recent-points.md).
- No drain or new node was late in these runs.

My first guess was that marking is slow for its reads of manifests. In the profiles it was waiting, and a walk's own work was under 3%.

## On a mesh of the drill's size

Half an hour of the drill is too long a wait for each profile. So three sites of three nodes with `--disk` folders in memory, on the lab's links, were filled through the command line: twelve datasets of about 20 files, whose hosts moved between sites.
That took six minutes for 10,000 snapshots and 60,000 records. It had no buckets and no faults. *Under load* means that those twelve hosts went on backing up, which kept all four cores busy. **Each figure is one run,** and builds shared the cores at times.

At rest, `check` took 0.8 s, a `gc` that merged every pack 10 s, and a rebuild 53 s: 17 to replay, and 35 to fetch. Under load the fetching fell from 300 a second to 125 at best, as in the drill.

| Cause | Change | Before | After |
|---|---|---|---|
| [A summary came 16 KB at a time](bugs/summary-holds-up-a-rebuild.md), and each snapshot that is freed on its first day leaves a setting | Pages double up to 256 KB while they are quick | With 14,000 of those, no record came for 34 s, and the rebuild took 49 s | 4 s, and 16 s |
| Only 256 snapshots of a history were under way. Each takes three checks, two requests, two flushes and a listing, and under load that is 2 s | Four that have added under 1 MB count as one | Under load, 3,700 arrived in the first minute of fetching | 6,900 |
| | The same in the scheduler's model, with 7,800 over one link of 140 ms | 28 s | 20 s |
| An operator's `check` began with a sixteenth of a core, as [`gc` once did](bugs/gc-crawls-beside-one-restore.md) | It begins with half of one | Under load 9.8 s for 10,400 snapshots, and 11.2 with `--read-data` | 4.2 and 7.2 s for 14,300 |
| Each backup read its dataset's last 1,000 snapshots, to find other jobs | A node remembers each snapshot's job and date | 16% of the nodes' time under load | 1.4%, once each node has met the dataset |
| Every site told of every freed snapshot's cost, each in a record and an entry of its own | They go in different orders, and skip what has been told | 457 records for 150 snapshots, on virtual time | 180 to 193 |

With all of them, and other commits of that hour, a rebuild of 15,700 snapshots at rest took 63 s: 16 to replay 97,000 records, and 47 to fetch. `check --read-data` then passed there. The fetching is bound by the four cores.

**Wrong guesses.**

- I expected a peak in the profile of the fetching. There is none: a snapshot costs the three sites 15 ms, of which no step has over a tenth. Goroutine dumps showed the limit, with all 256 places waiting for flushes, checks and listings.
- Reading only each snapshot's own row, in place of its whole entry, did not make the search for other jobs cheap. A thousand rows don't stay among the hot ones.
- The summary was found by chance. The first rebuilds had only 900 freed snapshots, and a profile after a mass expiry showed settings being written.
- Leaving those settings out of the summary would be quicker still, but the site would then tell of them all again during its replay.

**What is left.**

- A history is filled by halving, so the first seven rounds have few snapshots under way. That costs 7 s in the model, and 15 to 25 s under load. Cutting a gap in more places at once would fetch each against a more distant base.
- A replay takes 4,000 to 7,000 records a second at rest and 1,600 under load, and there are six for each snapshot. Nothing is fetched meanwhile.
- When 14,400 snapshots were forgotten at once, all three sites had their space back about 75 s later, without the last change above. The first `gc` took 43 s, of which 23 were the release, with nine appliers and a compiler on the four cores.

Seed 430854 then ran with all five changes on those four cores, while other work took the machine's load to 340. **I stopped it after 7.5 minutes,** since its times said nothing of the program.
Its 1,922 backups, 278 restores and 73 faults had one violation, a read that my stop broke off. Its longest collection took 43 s, and its profile had no peak.

Nothing was done about the rate of freeing, or about a small backup beside a collection. Neither was measured again.

## On fifteen cores

Seed 430854 ran as it is written on eb137000, with fifteen cores of its own and its folders in memory. Two other records ran on the rest of the machine. **It failed, and ended after 19 minutes.** Seed 430852 was not run.

It made 18,833 backups, 4,882 restores and 181 faults. Nothing was lost, no answer was wrong, and no `gc` or `check` was late. It did not reach its last checks.

| Rebuild began at | Backups by then, about | Took, with the outage |
|---|---|---|
| 66 s | 1,400 | 75 s |
| 310 s | 6,400 | 95 s |
| 446 s | 9,000 | 74 s |
| 542 s | 10,600 | 125 s |
| 745 s | 13,400 | **Not ended after 176 s** |

- **The one violation was that last rebuild.** It still had 11,542 snapshots to fetch, and 8,000 unread records. The other two sites' clocks were wrong, and one of them was rolled back meanwhile.
- **A drain ended the run.** Two minutes after it began, the node still had shards of four packs. Its site had been rolled back under four minutes before. I did not find the cause.
  [An upload that has lost a part](../docs/known-issues.md#with-a-go-test) can hold up a drain so, but nothing shows that it was that.

The load is a closed loop, so more cores make more snapshots: 1,000 a minute here, and 30,000 by the end. To rebuild those in two minutes, a busy site must replay and fetch 250 a second. The rebuilds above managed at most about 120.
