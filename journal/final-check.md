# The last check of the promises

The finished product was checked from outside, by a model that read the requirements and the manual, and none of the
code. It used [the drill](../docs/drill.md), a recorder of its own, and scripts for single cases. The last two are not in
the repository. All of it ran on one shared machine of 32 cores, at a load average of up to 122, with the nodes' disks in memory.

**Commit 16432c6 had three runs of 30 minutes, side by side: 47,710 backups, 23,510 restores, 1,215 faults and no
violation.** No restore returned wrong bytes, and no node crashed. Each was run once. In the hour before, earlier
builds showed three defects, all of which cost availability and none data. They are fixed in 16432c6.

## The drills

Every run that was started is listed, but for the test of the recorder below. Backups and restores are those that succeeded.
All have four sites. The drill has shaped links, `--faults all` and the default `--settle`. "Extras" is
`--with policy,churn,throttle,retire,add-site`.

| Commit | By | Seed | Nodes a site | Load | Backups | Restores | Faults | Violations |
|---|---|---|---|---|---|---|---|---|
| **16432c6** | Drill | 270105 | 3 | 30 min | 10,790 | 2,981 | 414 | 0 |
| **16432c6** | Drill, extras | 81815 | 6 | 30 min | 30,615 | 11,105 | 449 | 0 |
| **16432c6** | Recorder | 13 | 6, 3, 6, 3 | 30 min | 6,305 | 9,424 | 352 | 0 |
| 92dbde1 | Drill, extras | 51739 | 3 | 12 min | 14,809 | 5,796 | 179 | **1** (finding 2) |
| b74df70 | Drill, extras | 61740 | 6 | 177 s of 8 min | 3,677 | 1,228 | 73 | **Aborted** (finding 3) |
| 92dbde1 | Recorder | 11 | 6, 3, 6, 3 | 7 min, stopped | 1,509 | 2,287 | 50 | 0 until then |
| 92dbde1 | Recorder | 12 | 6, 3, 6, 3 | 10 min | 2,216 | 3,446 | 124 | 0 |

Seed 11 was stopped for a bug in the recorder, which left links cut. Seed 270105 is the one that the earlier check never got through.

### The recorder

It shares nothing with the lab. It runs `init` and 18 `serve` processes in a network namespace, each under its own user, so
that routing rules can cut off a site or one node. Its links have no delay. Ten hosts move between sites. Each has a file of 2 to 5 MiB
(one of 40 MiB) that gets scattered edits, insertions and its old versions back, at times with the mtime restored.
Meanwhile it lists, restores, forgets, empties the trash and collects at every site, and compares each restore with a SHA-256
of the source's names, modes, times and bytes.

| Faults on 16432c6 | Count |
|---|---|
| One node is killed, stopped or paused | 103 |
| One node returns on an empty or old disk | 39 |
| Half the shard files rot on one or two nodes, running or stopped | 64 |
| A quarter of the packs is lost on every node of a site | 21 |
| A site is killed, half the time losing a disk too | 31 |
| A site restarts without a node that has been down for 25 s | 23 |
| A site is destroyed or rolled back | 16 |
| Links are cut, or one node can't call the other sites | 55 |

Before a site loses data beyond parity, the recorder waits until another lists all that it does. Requests may fail only at a site with more than one
node out; restores also at one that is refetching, or when they race a `forget`; `gc` and `check` during any fault at
their site. That excused 48 backups and 256 restores. Under a wrapper that spoiled some restores, it reported 6 with wrong bytes and 5
that failed. That run of 12 s did not show that it notices a snapshot missing from a list.

## What was found

| | Found on | Finding | On 16432c6 |
|---|---|---|---|
| 1 | 92dbde1, by script | **A site fetched nothing while its leader alone had no route to the other site**, in 3 tries of 45 to 60 s. It called itself healthy, and `--wait-for all` exited 4. | The lead passes on. The snapshot was listed 14 and 17 s after the cut. |
| 2 | 92dbde1, seed 51739 | **A member refused a backup as retired.** It had been retired, added back and later destroyed, and presumably believed the old record while it replayed the catalog. A script got 38 such refusals in a second. | The script gets none in 1,001 backups. |
| 3 | b74df70, seed 61740 | **An added node didn't join a rebuilt site** while the leader was a node that it knew under an old address. The site called itself healthy without it. | It joins at once. |

The fixes are in 8a1f332. Seeds 51739 and 61740 were not run again.

These remain, and break no promise:

- **`gc` can take over a minute.** It had no reply in that time in 5 of 294 calls with seed 270105, and 23 times with seed 81815, against 169
  that succeeded. The checker excused them all. The recorder's slowest took 67 s and succeeded.
- The slowest backup with a node out took 6.6 s and 13.9 s in the drills. The recorder's slowest took 18.2 s, on eight crowded cores.
- Nodes log a warning for each snapshot that they can't fetch yet: 17,695 lines with seed 270105.
- `trash empty` says to "repeat this later" also for a snapshot that is not in the trash, and for another mesh's kit.
- A backup that sends damaged chunks again can print the same line several times.

With seed 81815, 901 restores exited 1, each because the site didn't list that snapshot. The drill's checker accepted them, and they were not
traced one by one.

## Each promise, and its evidence

All on 16432c6. The scripts made 133 checks, and 132 passed. The other counted a backup that began before the site's nodes were
listening, which is the script's mistake.

| Promise | Drill's rule | Recorder and scripts |
|---|---|---|
| A confirmed backup survives the loss of any one node | `saved` | 4,553 listings, each compared with all that the site had confirmed or listed |
| What a site lists, it restores, and the rest is hidden | `whole` | 9,424 restores and 60 passes of `check --read-data`. One `check` failed, and reported lost data during a fault at its site. |
| Siblings are kept, and catalogs agree within ten minutes | `siblings`, `converges`, `once`, `latest` | 494 siblings seen. Once healed, all four sites listed the same 59 snapshots at the first look. |
| One ID, the same bytes | `same` | 5,805 restores were at a site other than the origin |
| No needed chunk is deleted, and space comes back | `kept`, `expires` | 6,246 snapshots forgotten, and 367 collections freed 35 GiB under load. With everything forgotten, no shard byte was left. |
| A site carries on when cut off or a node short, and heals | `alone`, `available`, `heals` | Healthy within 14 s of each fault's end, and 65 s after lost packs |
| Collection respects the bases of patches | | Seven versions of 16 MiB took 54 MB at a receiver and 191 MB at the origin (on 92dbde1; under half on 16432c6). With the first three forgotten and collected, the rest restored everywhere, also with two of six nodes down. A destroyed origin was rebuilt from them. |
| Damage to a base is treated as damage to its patches | | A base's pack was deleted at a cut-off site, of 3 and of 6 nodes. A backup there restored, and so did all that stayed listed. The rest came back with the link. |
| A backup inherits no damage | | 639 new backups were restored at once at a site that was refetching. 14 cases: files deleted, cut or zeroed, nodes stopped, another host, a stream, a write through a memory map. |
| Gateways fail over | | Each of six nodes in turn killed, paused or without a route: `--wait-for all` took at most 1.6, 4.7 and 12.7 s |
| `trash empty` needs the kit, and loses only the undelete | | 14 checks, among them an undelete at a cut-off site, which won, and a second `forget`, which got a new trash period. 102 calls under load. |
| Hosts leave a full or retired site | `available` | 13 checks: a site that fills in mid-backup, streams, restores there, and its return |
| Two nodes of three restart without the third | | The 23 restarts above, some of six nodes. By script also with one of the two on an old or empty disk. |
| A rolling upgrade from 044eaa8 | | Nine nodes in turn, under old and new hosts, with no failed backup or restore. `gc` fails on a mixed site and an old node can't return, as the changelog says. |
| Wrong clocks, full disks, and nodes or sites that join and leave | All, under those faults | |

## The earlier check

It ended on 5a01526. Its longest clean drill was 22 minutes, in which 42 of 152 `gc` calls had no reply within a minute. It found five defects:

| Finding | Fixed in |
|---|---|
| A node panicked when it was streamed the site's state, so no aged site could have replaced a node. No drill of three minutes reached that: a short drill tests only young sites. | d8c95e1 |
| A backup right after a restore had met rot in all three copies exited 0, and could not be restored | f25191f |
| The same with no read in between | d8ec4a3: see [inherited-damage](inherited-damage.md) |
| `init` accepted 101 nodes | 36a1f7b |
| A rebuilt site listed one dataset's old snapshots at 5 to 7 a second, which failed seed 270105 after 24 minutes | 4345322 |

These promises passed then, and were **not checked again** beyond what the drill does: a backlog doesn't hold up fresh snapshots; rate
caps; the command line (191 checks); ordinary bad inputs (79); access (135); retention (43); a lost reply makes one
snapshot; a million files in one folder; syncs before the reply; `node recover`; sites of twelve nodes.

## Not checked

- Real power cuts, separate machines, real disks under the nodes, and runs of more than 30 minutes or 8 GB.
- Whether the drill's checker has changed since the earlier check. The recorder doesn't depend on it.
- The recorder doesn't check parents or `latest`, and holds a site's backups before it destroys it.
- Silent rot under a snapshot of more than 32 MiB, which is a [stated limit](../docs/damage.md#what-is-not).
- A chunk that is damaged on its way to the site, and all else in [Security](../docs/security.md) that needs a modified client or a stolen node.
- Credentials across a partition, their renewal, the console, the alerts, the Debian package, macOS and Windows.
- The manual's figures for speed and memory.

## A change after this check

A test then failed once: after a heal, the catalog can arrive before any holder counts as in reach. A dataset's newest snapshot failed its first try for
that reason, and its history started beside it. The history now waits. With 80 copies of the test on four cores, 49 of 240 failed before and 4 after. Those
four were not traced. One possible cause is that the records came in two batches, so that an older one was rightly taken for the newest.
They were traced later: that was one cause, a first try that failed for good reason was another, and a heal between the history's look at the holders and its start was the third.
b470a22 closes that gap, and tests the order without a network.
The change affects only the order of fetching. It has had the tests and a drill of three minutes, and not this check.
