# The last check of the promises

The product was checked from outside on 2027-01-06, after its disk layer, replication, transport and rebuilding had been
rewritten. The checker was a model that had written none of that code. It judged by the command line alone, with
[the drill](../docs/dev/drill.md) and a recorder of its own, which is not in the repository. It read the code only to explain what it
had found, and made the three fixes named below.

**Commit 1d99736 had four runs of about 30 minutes, side by side. Both recorders found no violation, and both drills failed.** Of the drills' 27
violations, 26 are a `gc` or `check` with no answer in a minute, and one is a site that was not healthy in time. No run of any commit
lost a snapshot that a promise covers, restored wrong bytes, or had a node crash. 7d39414 differs from it only in the module's path. Two small fixes for failed tests came later (89118c8, 5b3bf9b), and have had only the tests and twelve simulated seeds.

## The runs

Every run on a virtual machine is listed. Backups and restores are those that succeeded. The drills have four sites and
`--faults all`, each on a machine of eight cores. Those with extras have six nodes a site and `--with policy,churn,throttle,retire,add-site`,
and keep all eight cores busy. Processors differed between machines, by over twice in a backup's median time.

| Commit | By | Load | Backups | Restores | Faults | Violations |
|---|---|---|---|---|---|---|
| 7d39414 | Recorder | 10 min | 4,030 | 4,188 | 109 | 0 |
| **1d99736** | Recorder | 30 min | 10,722 | 10,889 | 250 | 0 |
| ab4c962 upgraded to **1d99736** | Recorder, power cuts: 60 of a site and 18 of a node | 5 and 28 min | 9,554 | 9,640 | 95 | 0 after the upgrade |
| **1d99736** | Drill, extras, seed 60102 | Aborted at 29 min | 11,922 | 3,160 | 259 | **16** (slow `gc` and `check`, and a site not healthy in time) |
| **1d99736** | Drill, extras, seed 93320, stopped before its last step of freeing all space | 30 min | 15,095 | 5,489 | 294 | **11** (slow `gc` and `check`) |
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

### The recorder

It shares nothing with the lab. Eight hosts move between three sites. Each backs up a tree with a file of up to 40 MiB that gets edits
and its old versions back, a table and its gzip dump, files that all hosts share, and edits with the mtime put back. It also backs up a
stream, plain or gzip. One backup in eight has `--wait-for`, and one in twenty is killed. Other clients list, restore by ID and by
`latest`, dump, forget, undelete, collect, check and ask for the status. A restore is compared in names, bytes, modes, mtimes and link targets.

| Set-up | Nodes | Faults |
|---|---|---|
| One machine | Sites of 3, 4 and 6 nodes. The first has no `--disk`, and the others have `--data` on another device. | Kills and pauses of up to 25 s, also of the leader during a collection. Data folders and disks that are emptied, old, taken away or rotten. A site killed, at times with one node's data. A site rolled back. All three sites wiped in turn, each as soon as `status` calls the last healthy. |
| Power cuts | Three sites of four machines of one core each. The device that loses power holds everything at one site, the disks at another, and mostly flash at the third. | Cuts that drop unsynced writes, at one node or a whole site, at times with the loss of a node's data. Partitions between and inside sites. |

At the end it waits for the catalogs to agree, restores every snapshot at every site, runs `check --read-data`, forgets everything and measures
the space. A separate program judges the record. It tracks which sites are known to hold each snapshot, and counts a rebuilt site as holding
all that the others had once it is healthy. Requests may fail only at a site that is wholly down or rebuilding, and `gc` and `check` also during any fault at their site.

The judge was given seven records with one lie each, and caught all: wrong bytes, a failed restore, a snapshot left out early or at the end, a
swallowed `forget`, a stale `latest`, and a `--wait-for` that came back early. On ab4c962 it also caught that release's stale `latest`, four times in 305.
The run that spans an upgrade used two recorders in turn, which gave three kinds of false alarm until the judge allowed for that: one ID seen by both,
a status asked before the upgrade, and a snapshot that the first undeleted and the second forgot. Its shards were converted within seconds, so few of its cuts fell during that.

## What was found

| Finding | Cause | Outcome |
|---|---|---|
| `restore latest` failed on a healthy mesh, once in 971, and called the newest snapshot out of reach | One site answered just before a commit, and another just after hearing of it. | It asks again (822658e). |
| A sound site said for a moment that packs were "damaged beyond parity", and logged 270 errors in two runs | A rebuilding site asked it for snapshots that were long gone, and each miss counted as damage. The recorder had no rule for this, and got one. | Only a listed snapshot counts (99b2719). |
| `check` took over a minute on a busy site, even with no fault: 9 of 16 times with twelve callers | Checks run one at a time, and each paused for over ten seconds. | Time in the queue counts against the pauses (1d99736). The slowest of 40 then took 25 s, though on a quieter machine. The drills with extras still have slow ones. |
| `gc` took over a minute in the drills with extras | Marking pauses for its first 10 to 15 s, and copying 70 MB took up to 82 s with the cores full. A profile showed no hot spot. | **Not fixed.** |
| A rebuild took over the drill's two minutes | `healthy` now waits for every snapshot: 3,400 or more, with links cut most of the time. | The drill's rule was changed, as [below](#the-tests-that-were-changed). |
| On 1d99736, a destroyed site's `status` said "the leader is not answering" when its two minutes ended, which aborted the drill | It was still reading the catalogs, with its followers 46 entries behind. The log shows the leader at work before and after, so overload is likely. | **Not explained further, and not fixed.** |
| With all of a site's disks away, a restore waits 106 s and exits 10, as if the site were unreachable | The index is not available. | Not fixed. All restores once the disks are back. |
| The drill says "not healthy" of a site whose first healthy reply comes in the last 0.4 s of its limit | It wants two such replies, and extends the limit only for a site that is still rebuilding. | Not fixed. |

My first guess at the slow `gc` and `check` was that the disks give upkeep only an eighth of their time. Ending that along with the pauses changed nothing
when both builds ran side by side (43.6 s against 41.9 s for the slowest `gc`), so it was dropped.

A script of 30 commands covered hosts' limits, `--time`, quotas, a site that is wiped while the other is down, a revocation across that, seeding, and
disks that are away. On 7d39414 only the restore above gave another exit code than expected.

[The promises](../docs/promises.md) claimed too much in three places. A rebuilt site that is healthy may lack the backups made since it got the catalogs, so that alone doesn't
make it safe to destroy the next. A site that restarts during a cut also refuses `undelete` and `hold`. And a rebuilt site doesn't have the trash.

## The tests that were changed

| Change since ab4c962 | As strict as before? |
|---|---|
| The drill gives a site whose only problem is its rebuild a second `--settle`, without new faults | Yes. The old `healthy` did not wait for a rebuild, and all else is still due in the first. It is looser than the rule that failed above. |
| A refused `policy apply` is excused near a fault of a site or link | It was excused for the rest of the run after the first such fault. That was narrowed to 15 s, and follows from a documented refusal. |
| Parents and a second snapshot are excused if the site lost or freed the first during the backup | Slightly looser, for a real limit that the promises now state. At first it excused the whole lineage of any slow backup, which was narrowed. |
| A site may hide snapshots while its disks are away | Yes. The fault is new, and everything is owed again once it has healed. |
| The simulation measures no space after a site was wiped | It is a gap in a new test. The drill still measures. |
| The catalog's simulation owes a rebuilt site only snapshots whose holder's claim has not changed since | The check is new. Seeds 1 to 600 also pass without that exception. |
| Tests of merging packs between collections, of classes of reply, and of lingering writes are gone | So are those features. |
| The tests of the scheduler and of shard files are gone | Both were rewritten. By their names, the new tests cover the same behaviour. |
| The test of upgrading one node at a time now upgrades one site at a time | No. The two builds refuse each other, so a site is down for its upgrade. |

## Not checked

- Real disks and their caches, torn sectors, links with delay between separate machines, and runs of over 30 minutes or a few GB.
- Power cuts at sites of other than four nodes, or at two sites at once.
- Racks, sites of over ten nodes, and silent rot. All rot here came from a write.
- Wrong clocks, full disks, policies, holds and changes of membership, but by the drill.
- Owners, attributes, hard links and holes, `mount`, the console, the package, macOS and Windows.
- The manual's figures for speed and memory.

## Earlier checks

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
