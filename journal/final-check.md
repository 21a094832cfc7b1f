# The last check of the promises

The product was checked from outside on 2027-01-06, by a model that read the requirements and the manual, and none of the
code. It used [the drill](../docs/drill.md), a recorder of its own, and scripts for single cases. The last two are not in
the repository. All of it ran on one shared machine of 32 cores, with the nodes' disks in memory.

**Commit feeb05d had three runs of 30 minutes, side by side: 35,994 backups, 18,952 restores and 1,094 faults. Two runs had no violation,
and one failed.** In that one, [something expired was never freed](#an-expiry-that-never-ends), which the drill reports once for each site.
No run of that commit broke any of the five [promises](../docs/promises.md): no restore returned wrong bytes, no needed chunk was
deleted, and no node crashed. Each was run once.

**The check was repeated on 4aa5b89, which mends that expiry. Again two runs had no violation and one failed**, in a new way that is
[not explained and not fixed](#a-site-that-became-retired-again). The product's author started these three, unchanged, each on a virtual machine of eight cores.
1628f33 then made the repair of expiries stricter, and has had only a drill of seven minutes.

## The runs

Every run under load that was started is listed, but for the test of the checker below. Backups and restores are those that
succeeded. All have four sites. The drill has shaped links, `--faults all` and the default `--settle`. "Extras" is
`--with policy,churn,throttle,retire,add-site`.

| Commit | By | Seed | Nodes a site | Load | Backups | Restores | Faults | Violations |
|---|---|---|---|---|---|---|---|---|
| 1628f33 | Drill, extras | 60102 | 6 | 7 min | 5,493 | 2,550 | 118 | 0 |
| **4aa5b89** | Drill | 270105 | 3 | 30 min | 9,562 | 2,784 | 380 | 0 |
| **4aa5b89** | Drill, extras | 60102 | 6 | Aborted at 27 min | 15,138 | 4,471 | 368 | **337** (a site retired again) |
| **4aa5b89** | Recorder | 26 | 6, 3, 5, 3 | 30 min | 6,253 | 9,360 | 341 | 0 |
| **feeb05d** | Drill | 270105 | 3 | 30 min | 8,970 | 2,675 | 378 | 0 |
| **feeb05d** | Drill, extras | 60102 | 6 | 30 min | 21,161 | 7,493 | 383 | **4** (one stuck expiry) |
| **feeb05d** | Recorder | 25 | 6, 3, 5, 3 | 30 min | 5,863 | 8,784 | 333 | 0 |
| dac4c77 | Drill | 60103 | 3 | 9 min | 1,689 | 1,191 | 131 | 0 |
| dac4c77 | Recorder | 24 | 6, 3, 5, 3 | 10 min | 1,468 | 2,078 | 99 | 0 |
| e25f144 | Recorder | 23 | 6, 3, 5, 3 | 15 min | 3,018 | 4,848 | 178 | 0 |
| b69c7b6 | Drill, extras | 60102 | 6 | 10 min | 5,546 | 2,376 | 137 | **1** (a slow `gc`) |
| 41a8de6 upgraded to b69c7b6 | Recorder | 22 | 6, 3, 5, 3 | 15 min | 3,100 | 4,536 | 174 | 0 |
| 41a8de6 | Drill, extras | 60101 | 3 | 15 min | 10,128 | 3,851 | 178 | 0 |
| 41a8de6 | Recorder | 21 | 6, 3, 5, 3 | 18 min | 3,337 | 4,865 | 196 | 0 |
| 41a8de6 | Recorder | 1 | 6, 3, 5, 3 | 45 s | 187 | 446 | 12 | 0, after a false alarm |

The false alarm was a restore that began after its snapshot's `forget`. The checker didn't know the refusal's wording, and was corrected.

### The recorder

It shares nothing with the lab. It runs `init` and 17 `serve` processes in four network namespaces, joined by a forwarder of its
own with the standard mesh's rates and round trips, and no random loss. Eight hosts move between sites. Each has a file of 2 to 5 MiB
(one of 40 MiB) that gets edits, insertions and its old versions back, a sparse file of 1 GiB, hard links that are made and parted,
a name that changes its type, and edits with the mtime put back. One backup in twenty is killed early.

At every site it lists, forgets, undeletes, holds, empties the trash, collects and checks. It restores into an empty folder, over an
older or interrupted restore with and without `--delete`, with `--overwrite if-changed`, and through `dump` and `ls`. A restore is
compared with the source in names, bytes, modes, owners, times, attributes, links and holes. A separate program judges the record.

| Faults on feeb05d | Count |
|---|---|
| One node is killed, stopped or paused | 120 |
| One node returns on an empty or old disk | 43 |
| Half the shard files rot on one or two nodes, running or stopped | 65 |
| A quarter of the packs is lost on every node of a site | 9 |
| A site is killed, half the time losing a disk too | 21 |
| A site is destroyed or rolled back | 28 |
| A link is cut, a site is cut off one way or both, or the mesh is halved | 47 |

A site is destroyed or rolled back without warning. Before it loses packs beyond parity, the recorder waits until others list all that
it does. Only one site loses data at a time. Requests may fail only at a site that is wholly down; restores also at one that has just lost data,
or when refused after a `forget`; `gc` and `check` during any fault at their site, but `check` may report lost data only after such a loss.

The checker was tested for 50 s under a client that lied. It reported all 21 restores with one flipped bit, all 6 that failed, the snapshots of
2 swallowed `forget`s, and 23 of 33 snapshots left out of a list. Of the other ten, nine were being forgotten, and one had only just arrived.

## What was found

### A site that became retired again

With seed 60102 on 4aa5b89, singapore was retired at 876 s and added back by 895 s. From 1,465 s it refused every backup as retired, though nobody had retired it
again. The drill aborted at 1,598 s, as singapore could not retire another site. It shows 7 of its 337 violations, and the rest were not read. Five are those refusals.
Two are `saved`: singapore didn't list a snapshot that another site had confirmed under a second before, as would happen if `--wait-for all` no longer counted it.

Before that, **all four sites were destroyed within a minute**: singapore at 1,314 s, santos at 1,330 s, hamburg at 1,371 s and newark at 1,373 s. The drill went on each time the
last was healthy, and singapore and santos were so within four seconds of their restart, with 3,000 snapshots to fetch.

A guess, not tested: the first two had replayed the catalog only as far as the retirement when the last two lost their disks, so the record that added singapore back was lost everywhere.
Then later snapshots were lost too, which the checker excuses after a site is destroyed. If that is right, a rebuilt site calls itself healthy too early, or the drill must wait for more than
health. The next step is to rebuild one site behind a slow link, and watch `status` while it replays. The run's history was not kept.
[That was done later](rebuilding-site.md), and bore the guess out.

### An expiry that never ends

With seed 60102 on feeb05d, `gc` at every site still waited for all four sites once all was healed, against the drill's rule `expires`.
So did all 424 calls in the next five minutes, also after every listed snapshot was forgotten. At least one snapshot was thus in the trash, and
no site released it. All else was freed: three sites ended with no shard byte, and santos with 1.2 MB.

The simulation then showed [two such faults](cross-site-expiry.md#a-successor-that-was-freed-unseen), which are fixed. The repeated drill aborted before it could confirm that.
The drill doesn't record what `trash` gives as the obstacle. The first guess was: a policy expired the snapshot,
and after sites were destroyed none could list [its replacement or a descendant](../docs/expiry.md#from-expired-to-free) again. The
rule held in every run without a policy, and in two shorter ones with it. The cost is space, and a `gc` that always names sites to wait for.

### The rest

| Found on | Finding | On feeb05d |
|---|---|---|
| b69c7b6, seed 60102 | **A `gc` took 104 s**, where the rule `alone` allows 60. It spent 71 s copying 94 MB, on six cores that ran over 40 nodes. | A collection stops resting after a while, and the rule held. `gc` still had no reply in a minute 5 and 17 times in the two drills, which their checker excused. The slowest collection took 120 s. |
| e25f144, by script | **Three of twelve nodes down stop a restore for about 52 s**, though its packs have a spare, until their part of the index is rebuilt. `status` had said that no node could be stopped. | The same. The promises now state it. |
| e25f144, by script | **After a cut of about 15 s, a fresh snapshot can wait behind the cut's backups**, whose offers arrive late and count as fresh: up to 13 s for 4 MiB under a cap of 30 Mbit/s. | The same, and documented. After a cut of over a minute it took 1.6 to 2.1 s in nine tries. |
| 41a8de6 | Nodes logged the recovery kit's pings as `denied`, and a base that had gone as a failed call | Changed in b69c7b6 and 82288be |

The slowest backup with a node out took 4.5 and 7.3 s in the drills on feeb05d. The recorder's slowest took 3.0 s.

## Each promise, and its evidence

All on feeb05d, unless another commit is named. The scripts ran beside the three runs, and made 1,335 checks, counting every command's exit code. Two failed: the
second and third rows above. On 41a8de6 one had failed by the script's mistake, in looking for the order of a backlog before it had arrived.

| Promise | Drill's rule | Recorder and scripts |
|---|---|---|
| A confirmed backup survives the loss of any one node | `saved` | 10,115 listings, each compared with all that the site had confirmed or listed. Three snapshots were lost with the only site that had them, a stated limit. |
| What a site lists, it restores | `whole` | 8,784 restores and 182 passes of `check`. 36 restores failed at a site that was down or had just lost data, and 9 after a `forget`. |
| Siblings are kept, and catalogs agree within ten minutes | `siblings`, `converges`, `once`, `latest` | 581 siblings and 825 restores of `latest`. Once healed, all four sites listed the same 168 snapshots at the first look. |
| One ID, the same bytes | `same` | 5,486 restores were at a site other than the origin |
| No needed chunk is deleted, and space comes back | `kept`; `expires` **failed** | 5,864 snapshots forgotten, 95 undeleted or held, and 302 collections freed 9 GB. With everything forgotten, no shard byte was left. |
| A site carries on when cut off or a node short, and heals | `alone`, `available`, `heals` | Healthy within 44 s of each fault's end. 216 backups failed, each at a site that was wholly down. |
| Rate caps | | 40.8 Mbit/s under a site's cap of 40, and 10.2 to 10.6 with headers under three links' caps of 10 |
| `hurry`, and each dataset's newest first | | The oldest of 28 came 1.8 s after `hurry` |
| A lost reply makes one snapshot | | 50 backups had their connections cut, three of them after the commit: all succeeded, with 50 snapshots |
| Twelve nodes | | 1.25 bytes a byte; backups and restores with two down, which then returned empty |
| The runbook | | `node recover`, replace, add, drain and remove; a site rebuilt at new addresses; one retired while it built on a freed snapshot, and added back; a full site |
| Retention | | Dry runs, refusals, holds, undeletes, tags, a site away, siblings, shrunken snapshots, `trash empty` |
| Access | | Each role's refusals, tokens, revocation across a cut, audit entries for `ls`, `find`, `diff` and a dry run, `/metrics` |
| Restoring and looking | | 800 restores of random trees over each other, whole and in part; without root; `ls`, `find`, `diff`, `dump` and `mount` |
| A host's memory | | At most 206 MiB for a file of 1 GB, on 41a8de6 |
| A rolling upgrade | | From 41a8de6 to b69c7b6 under all the recorder's faults, each restart being an upgrade |

## Earlier checks

**On 2027-01-05, builds up to e89c530** had recorders, drills, rolling upgrades under load from 044eaa8 and dc52415, and faults during the
merging of packs. That found no violation, and two small defects that have since been fixed: `ls` and `find` left no audit entry, and the
order of a list. Its slowest `gc` took 480 s, under constant faults. Its last round, on ec8b40d, was cut at about 20 minutes by a
shutdown of the machine. Its records were lost, so this account could not be checked against them.

**16432c6** had three runs of 30 minutes: 47,710 backups, 23,510 restores, 1,215 faults and no violation. Its scripts also covered the bases
of patches, inherited damage, the failover of gateways, a restart of two nodes of three, and an upgrade from 044eaa8. A change to the order of
fetching followed, and b470a22 completed it.

**5a01526** had a clean drill of 22 minutes, in which 42 of 152 `gc` calls had no reply within a minute. Its scripts also covered a million
files in one folder, and syncs before the reply.

| Found before | Defect | Fixed in |
|---|---|---|
| 16432c6 | A site fetched nothing, and called itself healthy, while its leader alone had no route to the other site | 8a1f332 |
| | A site that had been retired, added back and destroyed refused backups as retired (seed 51739, the one violation) | 8a1f332 |
| | An added node didn't join a rebuilt site whose leader it knew under an old address (seed 61740, aborted) | 8a1f332 |
| 5a01526 | A node panicked when it was streamed the site's state. No drill of three minutes reached that: a short drill tests only young sites. | d8c95e1 |
| | A backup right after a restore had met rot in all three copies exited 0, and could not be restored | f25191f |
| | The same with no read in between: see [inherited-damage](inherited-damage.md) | d8ec4a3 |
| | `init` accepted 101 nodes | 36a1f7b |
| | A rebuilt site listed one dataset's old snapshots at 5 to 7 a second, which failed seed 270105 after 24 minutes | 4345322 |

## Not checked

- Real power cuts and syncs, separate machines, real disks under the nodes, and runs of more than 30 minutes or a few GB.
- The drill's own checker. The recorder doesn't depend on it.
- Wrong clocks, full disks and changes of membership under load, but by the drill.
- A million files in one folder (300,000 were), block devices, and retention by calendar periods.
- Silent rot under a snapshot of more than 32 MiB, which is a [stated limit](../docs/damage.md#what-is-not). All rot here came from a write.
- A chunk that is damaged on its way to the site, and all else in [Security](../docs/security.md) that needs a modified client or a stolen node.
- Credentials that expire, the console's pages, the alerts, the Debian package, macOS and Windows.
- The manual's figures for speed, and those for memory beyond one file of 1 GB.
