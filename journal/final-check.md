# The last check of the promises

The product was checked from outside on 2027-01-06, after its uploads, transports, deltas, scheduling, collection and rebuilding had been
changed for speed. The checker was a model that had written none of that code, and changed none of it. It judged by the command line alone, with
[the drill](../docs/dev/drill.md) and a recorder of its own, which is not in the repository. It read the code to explain what it had found, and to review the changed tests.

**Commit dccff2f had five runs of 30 minutes. Both drills and the recorder with power cuts found no violation, and the two other recorders did.** One had two `gc` calls that took over a minute.
The other had three more, and a rollback after which [the mesh needed an operator](#a-rollback-that-needed-an-operator) and its disk filled. No run of any commit lost a snapshot that a promise covers, restored wrong bytes, or had a node crash.

ea4aaea changes the product in one condition, about disks that return. It has had one run of ten minutes, with two more slow `gc` calls and nothing else. So the last commit is not clean by the recorder's limit of a minute.

## The runs

Every run of a recorder or drill on a virtual machine is listed, and none was repeated. The drills on dccff2f began nine minutes after the recorders, because their first launch had a wrong argument.
Backups and restores are those that succeeded. A run on one machine had eight cores, and kept them busy.
The drills have four sites of six nodes, and `--faults all --with policy,churn,throttle,retire,add-site`. The simulation was not part of this check.

| Commit | By | Load | Backups | Restores | Faults | Violations |
|---|---|---|---|---|---|---|
| **ea4aaea** | Recorder, mostly disks that are away or new | 10 min | 3,881 | 4,611 | 140 and 14 cuts | **2** (slow `gc`) |
| **dccff2f** | Drill, seed 60102 | 30 min | 15,236 | 5,994 | 305 | 0 |
| **dccff2f** | Drill, seed 77419 | 30 min | 12,058 | 4,868 | 271 | 0 |
| **dccff2f** | Recorder | 30 min | 10,188 | 11,931 | 279 and 40 cuts | **2** (slow `gc`) |
| ab4c962 upgraded to **dccff2f** | Recorder, power cuts | 5 and 30 min | 5,907 | 6,890 | 21 of a site, 1 of a node, and a machine lost | 0 |
| ab4c962 upgraded to **dccff2f** | Recorder | 31 min | 10,912 | 11,815 | 239 and 42 cuts | **259**: 256 after [one rollback](#a-rollback-that-needed-an-operator), and 3 slow `gc` |
| 307c0e5 | Recorder | 8 min | 2,341 | 3,149 | 68 and 13 cuts | 0 |
| ab4c962 upgraded to 307c0e5 | Recorder | 8 min | 2,438 | 2,757 | 103 and 10 cuts | 0 |
| 7e4988e | Recorder | 18 min | 6,011 | 7,268 | 180 and 27 cuts | 0 |
| 7e4988e | Drill, seed 41207 | 14 min | 6,648 | 3,329 | 173 | 0 |
| b25e8b9, and a2045b9 from halfway | Recorder, power cuts | 12 min | 2,044 | 2,180 | 7 of a site | 0 |
| 433fd9b | Recorder | 15 min | 5,096 | 6,525 | 138 and 22 cuts | 0 |
| 433fd9b | Recorder, mostly faults of disks and during collection | 14 min | 3,864 | 4,674 | 136 and 20 cuts | 0 |
| 7fb2730 | Recorder | 15 min | 4,659 | 5,778 | 142 and 20 cuts | 0 |
| ab4c962 upgraded to 7fb2730 | Recorder | 15 min | 4,465 | 4,602 | 164 and 22 cuts | 0 |
| ab4c962 upgraded to 7fb2730 | Recorder, power cuts | 2 and 13 min | 2,721 | 1,381 | 13 of a site | **6**: five [stalled restores](#what-was-found), and an outage too short for the recorder to notice |

A cut in this table is one of links. The drill counts those among its faults. In the upgraded runs, the counts include the time on ab4c962, and the violations do not. That release gave a stale `latest` in each of them, and once took over a minute for `gc`.

### The recorder

It shares nothing with the lab. Eight hosts move between three sites, and half of them use a host's own profile. Each backs up a tree with a file of up to 40 MiB that gets edits
and its old versions back, a table and its compressed dump, files that all hosts share, and edits with the mtime put back. Some have a large table with scattered edits, or 600 small files
in a folder that moves. Each also backs up a stream. Dumps are gzip, pigz or zip, and one in eleven is cut short, spoilt or padded. One backup in eight has `--wait-for`, one in seven `--limit-upload`, and one in twenty is killed.

Other clients list, restore by ID and by `latest`, restore over an older tree with `--delete`, dump, forget, undelete, race a hold against a forget, collect, check and ask for the status.
A restore is compared in names, bytes, modes, mtimes, owners, attributes, link counts and link targets.

| Set-up | Nodes and links | Faults |
|---|---|---|
| One machine | Sites of 3, 4 and 6 nodes, each in a network namespace, on links whose rates change between 20 and 1,000 Mbit/s. The first site has no `--disk`. | Kills and pauses of up to 25 s, also of the leader during a collection. Data folders and disks that are emptied, old, taken away or rotten. A site killed, at times with one node's data. A site rolled back to copies of running nodes, often taken seconds apart. All three sites wiped in turn, each as soon as `status` calls the last healthy. Links cut silently for up to 32 s, also one way. |
| Power cuts | Three sites of four machines of one core each, 80 to 200 ms apart, with 50 to 100 Mbit/s a machine. The hosts are at the first site, so two thirds of their work crosses those links. The device that loses power holds everything at one site, the disks at another, and mostly flash at the third. | Cuts that drop unsynced writes at a whole site, once at two, at times with the loss of a node's data, and within seconds of the upgrade. |

At the end it waits for the catalogs to agree, restores every snapshot at every site, runs `check --read-data`, forgets everything and measures
the space. A separate program judges the record. It tracks which sites are known to hold each snapshot, and counts a rebuilt site as holding
all that the others had once it is healthy. Requests may fail only at a site that is wholly down or rebuilding, and `gc` and `check` also during any fault at their site.
At a site that is up, no backup, list, `forget`, `gc` or `check` may take over a minute.

The judge was given eight records with one lie each, and caught all: wrong bytes, a failed restore, a snapshot left out early or at the end, a
swallowed `forget`, a lost hold, a stale `latest`, and a `--wait-for` that came back early. It was corrected twice, before the last runs. Copies of nodes from different moments do have damaged packs,
so a site that is rolled back to them may say so. And `forget` may refuse a snapshot that an earlier recorder had held.

## The promises, and what checked each

| Promise | Checked by |
|---|---|
| A confirmed backup survives the loss of any one node | Recorder, also with power cuts; drill |
| A listed snapshot can be restored from that site | Recorder, drill |
| Snapshots made apart are all kept, and the catalogs agree; `latest` follows ancestry | Recorder, drill. Only the drill judges parents. |
| An ID restores to the same bytes everywhere | Recorder, drill |
| No needed chunk is deleted; a hold or undelete wins; space returns | Recorder, drill. Only the drill has policies, planned full disks, wrong clocks and retired sites. |
| A cut-off site carries on | Recorder, drill |
| A site that has lost its data says so, and is healthy only with the others' snapshots | Recorder, drill, script |
| `--wait-for` returns only when that many sites list the snapshot | Recorder |
| Exit codes, hosts' limits, `--time`, quotas, revocation across a rebuild, seeding, disks that are away | A script of 30 commands. All gave the expected exit code on dccff2f and ea4aaea. |
| Compressed files arrive as the same bytes | Recorder, and a script that sends versions of odd, nested and corrupt gzip, zlib and zip files over a capped link. On dccff2f, all 1,057 snapshots restored at the far site. |
| The two releases refuse each other clearly and lose nothing | A script with both real programs, on dccff2f: hosts and sites in both directions, one new node in an old site, and the old program on a new folder. |
| The manual's commands work as written | Run on `meshvault up` and on a kit from `init`, on 5ded430. That left out the package, `mount`, Prometheus, job files and the restic import. The refusals seen were all right for the script's state, so `enrol`, `node drain`, `node remove` and `hurry` never ran to their end. |

## What was found

| Finding | Cause | Outcome |
|---|---|---|
| Across a WAN, a restore waited for its profile's `gc` to end, and that profile's other calls waited behind it. A dump of 2 MB took 31 s. At 80 ms, nine restores in ten took under 16.1 s, against 1.9 s on ab4c962. Five failed, because their snapshots were forgotten and freed while they waited. | A restore's first call reserved more memory than a distant caller's whole share, so it was admitted only when that caller had no other call. | Small calls have a budget of their own (ba58f05). In one run that changed builds halfway, that figure fell from 11.0 to 2.6 s. |
| Five `gc` calls on dccff2f, and two on ea4aaea, succeeded only after 64 to 113 s. | Each lived through three to eight faults of its site's nodes in a row, on a saturated machine. The median was 8 to 11 s. In the one that was traced, the collection passed through three changes of leader. | **Not fixed.** |
| A rollback left a site unhealthy, and freeing nothing, until an operator stepped in. | [See below.](#a-rollback-that-needed-an-operator) | The behaviour stays, and the promises now state it. |

No test with hosts beside their site could show the first. My first guess was loss on the shaped links, until every stall turned out to end within a second of a `gc`.

The simulation, and not this check, found the one fault that was mended after dccff2f: a disk that returned could leave two shards of a pack on one node (03d4435).
The recorder took disks away 27 times on dccff2f and did not notice, since it cannot see where shards lie.

The shortened manual had lost some limits, and one upgrade step was wrong: the last site's hosts have no old site to fail over to. It also did not say that `first-start` counts for only a week,
that `ONLY THERE` means nothing without contact, or that damaged trash is not fetched again. All are mended.

### A rollback that needed an operator

A site was cut off and took seven backups while its nodes were being copied, one after another. It was then rolled back to those copies. The last copy had the snapshots' records,
too few had their shards, and no other site had ever had them. No promise covers such snapshots. The site listed them for about two seconds, hid them, and said that it was not healthy and that they must be forgotten.

The recorder follows no advice, so for 15 minutes three things went on. The site freed nothing, because a manifest was missing. A later rebuild of another site waited for the seven. And the machine's one disk filled.

| Violations | What |
|---|---|
| 222 | Backups refused for lack of room |
| 13 | Restores that failed: `latest` refused 12 times at the site that was still rebuilding and had no room for copies, and one full target |
| 18 | The lost snapshots missing from lists and from the final catalogs, and `check` saying so |
| 3 | A site not healthy in five minutes |

The checker then forgot the seven by hand. Both sites were healthy within five seconds. At the end the catalogs agreed, every listed snapshot restored at every site, and 99% of the space came back.
That one lost manifest stops all of a site's collection is safe but costly, and a site that nobody watches can so fill up.

## The tests that were changed

Every change from f46f9ff to ea4aaea that alters or removes a line of a test, the drill, its checker or the simulation's invariants was read, except for four commits of mechanical renaming and moving.
Of the simulation's first rewrite (c9d7927), only the changes to the drill and part of what it removed were read.

| Change | As strict as before? |
|---|---|
| The drill takes a first healthy reply at the very end of its limit, if the next confirms it | Yes. The site must still be healthy in time, and twice. |
| The checker's rule for policies was off once every site had been wiped at any time, as in every long drill | It was not. It now excuses only what all sites lost at once (6967367). |
| The drill forgot again any lost snapshot that had once been forgotten | It was not, since that hides a snapshot freed in spite of an undelete. Only the simulation does it now (344dfc3). |
| The simulation counted absent nodes as spares when a snapshot was listed again, and a quota was excused by any fault | Both were looser, and were narrowed (9876d5e). |
| The checker lets a retired site's hold or undelete bind the others only if that site had the snapshot | Slightly looser, for a limit that the promises state. |
| Four tests of real processes gave way to the simulation | Two came back (9876d5e). Those of siblings and of a joining site did not, so real processes meet these in the drill and in other tests' set-ups. |
| The test of a full site forced a path that is no longer the usual one | It was not, until a test with really full disks was added (8971443). The test of open packs counts both paths, and is as strict. |
| The seeding tests hold their cut 12 s longer | Slightly looser. After a shorter cut, what was pushed into it still crosses the link, and no test bounds that. |
| The catalog's model brings back a damaged holder's disks while it heals, and its story of a rebuild lost a late backup | Both follow a stricter rule: a rebuild now waits for those snapshots, and two new tests demand that. A rebuild can so wait until someone forgets a snapshot. |
| The test of a pack that was dropped by mistake repeats its search | Slightly looser: one search need no longer find it. |
| The tests of the link governor, pushes, effort and upkeep's pace have new expected values | They pin new rules, case by case as before. They cannot show that the rules are good, which is for the measured nights. |
| The test of pushes also overrules the leader's effort (ea4aaea) | Yes. It removes a second way in which a slow machine turns pushes off, and the assertions are the same. |
| Tests of announced reads, of a time limit on a snapshot's check, and of a check's wait in the queue are gone | So are those features. |

## Not checked

- Real disks and their caches, torn sectors, and runs of over 31 minutes or a few GB.
- Power cuts at sites of other than four nodes, or together with cut links.
- Racks, sites of over ten nodes, and silent rot. All rot here came from a write.
- That a restored file has its holes, and ACLs, `mount`, the console, the package, macOS and Windows.
- The security page's promises, beyond hosts' limits and revocation.
- The manual's figures for speed and memory, and the sizes in the promises.

## A later check, after the bug fixes

A model that wrote none of the code checked **0c8c7573** on 2027-01-08, on one overloaded machine. It found nothing that 308c68d does better. A later commit had [a record of its own](#a-record-of-30-minutes).

| Run | Result |
|---|---|
| The 216 scripts of earlier bugs, which are not in the repository | 212 right. The other four are below. |
| Simulation, seeds 810801-810860 | 2,584 backups, 714 restores, 677 faults, and no failed seed |
| `drill --seed 8108 --faults all --with policy,churn,retire,add-site --duration 8m` | **Aborted** at 466 s by a mistake of its own, before its last checks. Until then: 4,402 backups, 1,434 restores, 89 faults, no violation. |
| The same with `--without drain --duration 6m` | 4,382 backups, 2,307 restores, 84 faults, no violation |
| The first drill again, with a trial change to the drill that was not kept | 5,652 backups, 2,822 restores, 95 faults, no violation. Its faults fell differently and never reached the change. |

| Script | Why it was not right | On 308c68d |
|---|---|---|
| `record/quota-once-on-each-side` | It is a known issue. | The same |
| `access/node-revoked-by-key-still-accepted` | Its set-up lacks `site is-new`. With that it is right. | The same |
| `record/unhold-of-unheard-hold` | Its set-up refuses exit 4 from a hold during a cut. With that allowed it is right. | The same failure |
| `storage/new-node-does-not-relieve-full-site` | Wrong in 10 of 82 runs. It backs up as soon as `status` stops saying full, while shards still move, and the site can lack room again. | Wrong in 3 of 24 runs |

Nine of those ten refused backups were tried again. All three that waited 25 s and ran `gc` succeeded. Of six that did not wait, two failed, one of them through 22 s of tries without `gc`.
Three times `status` also seemed to count no moving packs for a moment while some remained. That was not traced.

**The drill was mistaken.** It had removed a founder, added two nodes and destroyed the site. `refound` in `test/lab/drill/disks.go` named only three nodes to `kit rebuild-site`, one at a new address.
So the fourth was an old machine, [as the manual says](../docs/disaster.md#bring-the-site-back). The drill went on counting it, and asked for a drain that the site rightly refused.
A script of those steps leaves the node out on both commits, and it joins on both if the rebuild names it. The drill has named all nodes since deba5f00.

### A record of 30 minutes

Another model that wrote none of the code checked **9fa79a5d** on 2027-01-08, with the recorder and checker of an earlier check, which are not in the repository. It was one run, with seed 90217: four sites of four nodes, on shaped links and five shared cores.
**It found no new bug.** No restore gave wrong bytes, and no node crashed. The later changes to the product, from 2e570387 on, were not in this run.

| What | Count |
|---|---|
| Backups saved | 6,196 of 6,716. The load includes backups that are killed or over a quota. |
| Restores | 6,293 of 6,313. Of these, 4,080 came at the end, when the catalogs agreed and each site, cut off, restored all that it listed. |
| Forgets, holds, undeletes and `gc` calls that succeeded | 906, 309, 225 and 261 |
| Faults | 202 of nodes and sites, 12 of which wiped or rolled back a site, and 45 cuts of links |
| Space in use once everything was forgotten | 0 bytes at each site |

The checker raised 46 flags:

| Flags | What | Why |
|---|---|---|
| 21 | A request waited while three nodes of four were up, and then succeeded. | One node stayed away after a power cut, or a second one crashed. [Three voters need all three](../docs/runbook.md#after-a-power-cut) to start again. The promises named only sites of three nodes for the second case, and now name those of four too. |
| 8 | A site omitted seven confirmed backups without a warning, and was healthy while it lacked five snapshots of other sites. | All its nodes were rolled back while it reached no site with a leader. **The seven were lost**, which the promises allow. It did not call itself rebuilding even once in contact, probably because no other site had heard of what it lost. |
| 12 | Each site's audit lacked the same three reads. | The restores had failed over. Each has its entry under the second site, and the checker looked under the first. |
| 2 | `undelete` said that a snapshot was unknown or freed. | Both had expired over 20 s before, which was the trash period. |
| 2 | `test-restore` found no snapshot. | The hosts had yet to make their first backup. |
| 1 | `restore-hosts` exited 0 without a backup that was 0.6 s old. | That backup's site was cut off. The command warned of newer snapshots, but the record has only the last warnings, and not whether one named that site. |

The checker does not count the loss of a snapshot that a policy may have expired by then, so rollbacks may have lost more than seven.
Of 15 errors planted in copies of the record, it noticed 14, and missed a whole snapshot that was called lost. In the real record, `site lost` never named one.

Three scripts on real processes also found nothing:

- 1,305 backups at two sites, with folders that became unreadable at random, and cuts. A policy always kept the last saved version of each file. 450 of them ran on dc9f273d.
- 856 restores of random trees with hard links over other trees, with each `--overwrite` and `--verify`. With `never` and `if-newer`, `--verify` exits 1 for a kept file of the same time and other content.
- 243 dumps ended by SIGHUP, SIGINT or SIGTERM. None was saved, and `after` ran in each job that had one.

## After the redesign of retention, commits and rebuilt sites

A model that wrote none of the code checked **7c88dbba** on 2027-01-08. All runs shared twelve cores of a busy machine. No restore gave wrong bytes, no node crashed, and nothing was lost that a promise covers. **Both drills failed on their time limits.**

| Run | Backups | Restores | Faults | Result |
|---|---|---|---|---|
| Recorder, seed 71, all faults, on a saturated disk | 1,428 | 72 | 33 and 9 cuts | Stopped after 6 min, without its last checks. Two restores had timed out. |
| The same for 16 min, with the disks in memory | 7,670 | 4,423 | 113 and 22 cuts | 12 flags. The catalogs agreed, and all space returned. |
| Drill, on the saturated disk | 887 | 43 | 89 | Three `gc` calls took over a minute. A rebuild took over two, which ended the run before its last checks. |
| The same with the disks in memory | 2,470 | 1,331 | 129 | Two `gc` calls took over a minute. |

The drills had `--seed 8108 --faults add,drain,destroy-site,rot,kill,cut,isolate --with policy,churn --duration 10m`, and both passed through `refound` several times.

| Flags | What | Why |
|---|---|---|
| 6 | Four confirmed backups were lost. | Each was made under two seconds before its site was wiped or rolled back. Two exited 0 only afterwards, since `backup` was waiting for the comparison. |
| 5 | A request waited while three nodes of four were up. | A second node had crashed, which is a stated limit. |
| 1 | A host passed its quota by one backup. | One of its backups was among the lost. |

- **Small restores waited for every other writer on the disk.** [A few files now need no flush](durable-restores.md#a-few-files-need-no-flush).
- **Slow `gc` is not fixed.** Around the call that was traced, collections of 14 to 30 s ran back to back, and waited up to 10 s each for other sites' manifests. In 100 s side by side, the median collection took 10.0 s, and 8.8 s on c806e23a. The longest took 35 and 24 s.

Of 171 scripts of earlier bugs, 163 were right. One shows the known issue of quotas, two showed bugs that 0488b90d no longer has, and four are right once their set-ups are brought up to date.
The set-up of `mesh/missed-confirmation-makes-siblings` lost a race in two runs of three, and in neither of two on c806e23a. It is right with a longer delay.

## Earlier checks

### Before the last changes for speed

The same recorder, then without cut links, zip files or holds, ran beside the drill on these commits. "Extras" are the options above. Both drills on 1d99736 failed, nearly always for a `gc` or `check`
with no answer in a minute. [Upkeep now has a steady share](upkeep.md). No run lost a snapshot that a promise covers, restored wrong bytes, or had a node crash.

| Commit | By | Load | Backups | Restores | Faults | Violations |
|---|---|---|---|---|---|---|
| 7d39414 | Recorder | 10 min | 4,030 | 4,188 | 109 | 0 |
| 1d99736 | Recorder | 30 min | 10,722 | 10,889 | 250 | 0 |
| ab4c962 upgraded to 1d99736 | Recorder, power cuts: 60 of a site and 18 of a node | 5 and 28 min | 9,554 | 9,640 | 95 | 0 after the upgrade |
| 1d99736 | Drill, extras, seed 60102 | Aborted at 29 min | 11,922 | 3,160 | 259 | 16 (slow `gc` and `check`, and a site not healthy in time) |
| 1d99736 | Drill, extras, seed 93320, stopped before its last step of freeing all space | 30 min | 15,095 | 5,489 | 294 | 11 (slow `gc` and `check`) |
| 9ff6ff3 | Drill, extras, seed 60102 | 30 min | 14,692 | 4,704 | 273 | 13 (slow `gc` and `check`) |
| 9ff6ff3 | Recorder, mostly faults during collection and old disks | 14 min | 2,559 | 3,926 | 121 | 0 |
| 99b2719 with a change that was dropped | Drill, extras, seed 60102 | Aborted | 4,659 | 1,072 | 170 | 1 (the drill's mistake) |
| 822658e | Drill, seed 270105, three nodes of two disks | 18 min | 6,171 | 1,803 | 215 | 0 |
| 822658e | Drill, extras, seed 60102, `--settle 10m` | 22 min | 10,669 | 3,542 | 197 | 16 (slow `gc` and `check`) |
| 3caaa6b | Drill, extras, seed 60102 | Aborted at 12 min | 6,448 | 1,553 | 170 | 1 (a slow rebuild) |
| 3caaa6b | Drill, extras, seed 81147 | Aborted at 18 min | 9,099 | 2,260 | 213 | 5 (a slow rebuild, `gc` and `check`) |
| 3caaa6b | Recorder, power cuts | 21 min | 5,613 | 5,952 | 75 | 1 (`latest` refused) |
| 3caaa6b | Recorder | 15 min | 5,705 | 5,828 | 130 | 1 (a false alarm of damage) |
| ab4c962 upgraded to 3caaa6b | Recorder | 15 min | 5,014 | 4,901 | 126 | 1 (the same) |

| Finding | Cause | Outcome |
|---|---|---|
| `restore latest` failed on a healthy mesh, once in 971 | One site answered just before a commit, and another just after hearing of it. | It asks again (822658e). |
| A sound site said that packs were "damaged beyond parity" | A rebuilding site asked it for snapshots that were long gone, and each miss counted as damage. | Only a listed snapshot counts (99b2719). |
| `gc` and `check` took over a minute on a busy site | Both paused for a multiple of the time that they had taken, waits included. A first guess, the disks' share for upkeep, made no difference (43.6 s against 41.9 s). | Work is counted, not timed (db9f801). |
| A rebuild took over the drill's two minutes | `healthy` had begun to wait for every snapshot. | The drill gives a site whose only problem is its rebuild a second `--settle`. |
| A destroyed site's `status` said that the leader was not answering | It was busy reading the catalogs. | A busy node gives its status (1fb9efd). |
| With all of a site's disks away, a restore waited 106 s and exited 10 | The index is not available. | It says so at once (254a27a). |

That check also reviewed the tests changed since ab4c962. Three stayed looser: a second snapshot is excused if the site lost the first, the simulation measured no space after a wipe, and a site is now upgraded whole.

### Before the first release

Earlier builds were checked in the same way by a model that read none of the code, on one machine with the disks in memory. Three runs of
30 minutes on 16432c6 had 47,710 backups, 1,215 faults and no violation. Of three on feeb05d, one failed because
[an expiry never ended](cross-site-expiry.md#a-successor-that-was-freed-unseen). In a drill on 5a01526, 42 of 152 `gc` calls had no reply within a minute.
Scripts covered the runbook, retention, access, rate caps and restores of random trees.

| Found on | Defect | Fixed in |
|---|---|---|
| Before 16432c6 | A site fetched nothing, and called itself healthy, while its leader alone had no route to the other site | 8a1f332 |
| | A site that had been retired, added back and destroyed refused backups as retired | 8a1f332 |
| Before 5a01526 | A node panicked when it was streamed the site's state. No drill of three minutes reached that: a short drill tests only young sites. | d8c95e1 |
| | A backup [inherited damage](inherited-damage.md), exited 0, and could not be restored | f25191f, d8ec4a3 |
| | A rebuilt site listed one dataset's old snapshots at 5 to 7 a second | 4345322 |

### A site that became retired again

With seed 60102 on 4aa5b89, singapore was retired and added back, and ten minutes later refused every backup as retired. The drill aborted with 337
violations. All four sites had been destroyed within a minute, each once the last was healthy, and two were so within four seconds, with 3,000
snapshots to fetch. So the record that added singapore back was probably lost everywhere. That run's history was not kept, which is why it stays a guess.
[A later experiment](rebuilding-site.md) bore it out, and led to the state of rebuilding.
