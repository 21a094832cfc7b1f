# A simulation that runs the real program

Reviews kept finding races that lose data, and that neither the tests nor the drill had met. Each needed a node to stall
between two particular lines while another did something particular. The drill takes minutes a run, strikes at
random times, and can't repeat a failure. [docs/dev/simulation.md](../docs/dev/simulation.md) describes what was built instead.

## Options

| Option | For | Against |
|---|---|---|
| Rewrite the nodes as state machines on one event loop | Exactly repeatable | A rewrite of everything, and the libraries would be left out |
| `testing/synctest` as it comes, with injected seams | No changes to Go | Time stands still while a goroutine waits for a mutex, so one slow write under a lock hangs the run. A node can't be stopped or killed, and nothing repeats |
| The `faketime` build tag | Time passes despite locks | The same lack of processes and of a seeded scheduler |
| `synctest`, and a runtime edited through `go build -overlay` | Runs the real command line, libraries included, with almost no seams | The edits follow Go's internals, and a new version may need them adjusted |

The last was built. The same overlay marks the places where faults strike, counts branches, and takes safeguards out. None of that is in the product's code.

## Wrong guesses

- **A seeded scheduler would be enough.** Runs of several sites rarely repeated. Maps keyed by pointers iterate in an order
  that depends on addresses, and every `context` keeps its children in one. With that order made independent of addresses, 89 of 92 seeds
  gave the same history on two machines. The other three had three sites each, and the cause is unknown. Every failure that was chased since has repeated.
- **A fault that loses data would show in the history.** Often it doesn't: the other sites heal the loss, or the
  lost node returns. Hence the audits, which ask at once whether a copy of the site survives a power cut and the loss of a node.
- **More seeds would find the rest.** Several needed an order of events that the faults could not produce at all.
- **The first node to apply an entry could judge it.** Judging reads that node's disk, and while it waited, another node passed the entry unjudged. So seed 1008 of `--world buckets` once took a switch of trees
  and a later write for a switch with a write in the journal. With the first reader of each `bucket.advance` delayed by 50 ms, all 14 seeds with several sites among 1001 to 1016 raised that false alarm. None does now that
  every node reads an entry until one has judged it.
- **Whole nights would take minutes.** They take over an hour, and the profile is flat.

## Which safeguards it notices

Each safeguard is taken out in turn, and general seeds are played until one fails. The aim is a find within ten minutes on 32 cores, which is 19,200 s of CPU. A seed counts only if it
reports the harm that the mutation names, and passes with the safeguard in place. Before that rule, five finds were unrelated failures.

The first version found 14 of 28. It missed `late-drop`, the first release's loss of data, in 44,000 s. Forcing that one by hand, and reading the others, showed what general faults lacked:

| Why it was missed | What changed |
|---|---|
| A stall that waited for a change of leader also stopped the successor's node. When it ended, the old leader heard the news before it could propose, so no stale proposal ever arrived | A stall holds one step of one activity, and that step runs first when it ends |
| The harm needs two stalls in the same piece of work, and each was drawn from all marked lines | The second is drawn from the steps of the activity that the first one held |
| Other sites healed the harm before any client saw it | `test/sim/invariant` judges every log entry as it is applied |
| Each seed stressed everything a little, and cost 20 s | Seven kinds of small world each stress one part. A seed costs 4.3 s |
| No fault ended a pin early, starved one activity, or hung a site in the middle of a transfer | These are now disturbances like the others |
| A second safeguard stood behind the first | The mutation takes out both |

A package's move also once left collection and the catalog without any marked lines, and nothing said so. CI now builds the mutations and hunts three of them.

Of the first 33 mutations, 31 were found. The other two are explained below. These are general seeds, on two builds a few minutes apart:

| Taken out | Finds | CPU seconds hunted | Per find |
|---|---|---|---|
| `early-drop`, with `no-drop-proof` | 24 | 35 | 1 |
| `trusted-root` | 24 | 98 | 4 |
| `no-pins` | 24 | 648 | 27 |
| `revive-released` | 15 | 833 | 56 |
| `same-log` | 12 | 806 | 67 |
| `absent-base` | 7 | 724 | 100 |
| `unfetched-manifest` | 8 | 911 | 110 |
| `dropped-base` | 7 | 862 | 120 |
| `no-drop-proof` | 6 | 859 | 140 |
| `unsynced-shard` | 6 | 895 | 150 |
| `no-inventory` | 6 | 903 | 150 |
| `stale-index` | 6 | 921 | 150 |
| `bad-sector` | 5 | 922 | 180 |
| `no-spare` | 4 | 894 | 220 |
| `no-restating` | 4 | 896 | 220 |
| `restarted-voter` | 11 | 2,901 | 260 |
| `no-rebuilding` | 3 | 826 | 280 |
| `no-inheritance` | 3 | 921 | 310 |
| `hasty-loss` | 6 | 2,514 | 420 |
| `one-spare` | 4 | 1,877 | 470 |
| `no-sync-first` | 2 | 1,867 | 930 |
| `revoked-pin`, with `overtaken-check` | 2 | 1,895 | 950 |
| `repeated-command` | 5 | 5,188 | 1,000 |
| `unread-manifest`, with `unfetched-manifest` | 6 | 6,868 | 1,100 |
| `majority-restart` | 2 | 3,825 | 1,900 |
| `overtaken-check` | 2 | 3,921 | 2,000 |
| `no-successor` | 2 | 6,939 | 3,500 |
| `endless-claim` | 2 | 8,466 | 4,200 |
| `shared-log` | 2 | 12,424 | 6,200 |
| `late-drop`, which takes out three | 6 | 38,375 | 6,400 |
| `hasty-retirement` | 2 | 15,071 | 7,500 |

With two finds, a rate is good to a factor of a few. At its rate `late-drop` escapes one hunt of 19,200 s in twenty, and one of 10,400 s did miss it. `--world collection` finds it every 500 s,
and `--world membership` finds `hasty-retirement` as often. `endless-claim` is seen by the check that the hung site below also fails, so its finds are the least certain.

`no-fencing` and `skipped-source` did no harm alone, since each stands behind the other. They were hunted for 7,000 s and 2,000 s, mostly in worlds of collection, and `late-drop` takes out both. The same goes for `unread-manifest` without `unfetched-manifest`,
which was found once in 9,000 s because a fetch from another site heals it, and for `absent-base` while failed segments are still counted, which was not found in 3,000 s.

The worlds were tuned while these mutations were known, so an unknown bug may well take longer. A rule that was tried afterwards, that a release must be vouched for by its log, was not found in 4,400 s of expiry worlds.
The catalog's [model](cross-site-expiry.md) covers it. Many finds are broken invariants that another site would have healed, not losses that a client saw.

### Rare finds need worlds of their own

After the catalog was split, short runs missed five mutations. At the rates above, that can't tell a lost check from bad luck. Aimed runs found all five:

| Taken out | World | Seeds that found it | CPU seconds |
|---|---|---|---|
| `revive-released` | `--world expiry` | 1 of 1, and 1 of 4 at d84055d7 | 6 |
| `no-inheritance` | `--world membership --faults add-site` | 1 of 2, and 1 of 1 at d84055d7 | 13 |
| `no-sync-first` | `--world expiry --faults roll-back` | 1 of 5, and 0 of 11 at d84055d7 | 44 |
| `no-successor` | `successors` | 1 of 11, against 0 of 53 in `expiry` | 99 |
| `shared-log` | `forks` | 3 of 3, against 0 of 52 in `leadership` with rollbacks | 40 |

The last two worlds were made for this. Starving transfers did not show `no-successor` in 60 seeds, since a policy counts only on snapshots that every site lists. The site must lose the successor
in a rollback, and then be slow to fetch it. For `shared-log`, deposing leaders at random found it in 1 of 58 seeds: the entries that they kept were mostly clock ticks, which write no record.
`forks` cuts the leader off as it proposes an operator's record, and copies the disks at once.

## What it found

| Finding | Outcome |
|---|---|
| A paused node repeated a `forget` after its client had finished and the snapshot was undeleted | Mended |
| A node without a vote took a forwarded Raft message's sender for its author, and lost its leader for good | Mended |
| A backup whose commit outlasted the host's patience was run again, and saved twice. So was one that took a new key after a refusal | Mended |
| Handshakes filled links of under 200 kbit/s, so sites never made contact | Mended |
| The shard map retried a failing disk without a pause, and wrote 490 MB of log | Mended |
| `gc` stalled for a minute, and failed at a full site. An added site said too early that it had everything | Mended |
| A site that was rolled back forked its catalog log | [Mended](forked-logs.md) |
| A rebuilt site called itself healthy while the disks of a snapshot's only other holder were away | [Mended](rebuilding-site.md#when-a-rebuild-ends) |
| A disk error ended Pebble, and with it the whole simulation | Mended: a node now stops first |
| Background work rested in proportion to its last round, so one stall stopped expiry for three minutes | Mended |
| A receiving site renewed its pin because it had renewed its pin, which made 19 of a backup's 43 log entries | Mended |
| While one site hangs, a snapshot can wait for it although a healthy site has the data | Open. It was mended twice, and still fails about one seed in 1,000. In those that were read, the snapshot was made at the hung site |
| While its disk is away, a node can be given another shard of the same pack. When the old one returns, the table counts both, so the pack has a spare fewer than `status` says, and can't be repaired | Mended: the old shard no longer counts |
| On links of 100 to 200 kbit/s, catching up takes four times as long as the links need | Open, and the cause is unknown. See the nights below |
| A snapshot whose parent is freed during its backup is saved as a sibling. One that is itself freed before its backup ends can be saved again | Left: both take a backup longer than the trash period |
| If every site is rolled back at once, a policy can leave a dataset with snapshots only in the trash | Left: the checker excuses it |

A campaign played 40,849 seeds of dccff2f in 50.5 hours of CPU. No restore gave wrong bytes, and 41 seeds failed:

| Seeds | Why |
|---|---|
| 35 | The hung site |
| 2037100106 | Two shards on one node |
| 2416500026 | No data was lost. Newark had retired Hamburg and freed a forgotten snapshot, which Hamburg held meanwhile. Newark heard of that hold before a cut kept it from fetching the data. A second `hold` at Newark exited 0, and the checker took that to mean that Newark had the snapshot. It had listed it at no time since the `forget`, and listed and restored it once the link was back |
| 2417900037 | A bug: [an upload was charged each time that it was tried](bugs/repeated-upload-is-charged-again.md). Mended |
| 2037000187, 2417700029 | False alarms. A rollback undid `site add`, and the operator did not repeat it as `status` said to |
| 2015800157 | A false alarm. A site was rolled back into the middle of a commit, and listed that backup under the ID of its first attempt |

With the shards mended, ea4aaea played 19,374 seeds in 20.4 hours, with a quarter of the cores on `--world storage`. Eleven failed on the hung site. In 3094600051, a site that had been added and retired
kept 2.4 MB for two minutes after every listed snapshot had expired. A log of its roots showed one: a snapshot that had expired before the site joined, which it then undeleted while cut off, without having the data.
The other site retired it and freed the snapshot. So it stayed unexpired and was listed nowhere, the drill never forgot it, and the site rightly kept the parts that it had. The fault was that `undelete` had exited 0, which it no longer does unless a second site has heard and some site has the snapshot.

## Nights

A virtual second of a short night cost 170 ms of CPU. It now costs 21 ms on a quiet core, and 60 to 110 ms on a busy virtual machine. Signatures and key exchange have quick stand-ins, goroutines start with larger stacks, and nodes
poll at their idle rates. Two savings were the product's own: the pin above, and scans of small tables, which took 13 to 22% of the time and are now cached. Huge pages gained nothing.

| Run | CPU | Result |
|---|---|---|
| 12,000 hosts in eight hours, at a scale of 2,000 | 72 minutes | It ran out of memory at 26 GB, beside other runs, after 7.3 of the hours. Of 10,981 backups, no site then lacked more than 4 |
| 500 hosts in 10 minutes, at a scale of 500, for seven nights. One site is away for five days | 16 minutes | It listed its backlog after 47 minutes, where its links need 40 and that night's backups 6 more. Half of the hosts were current there after 3 minutes. It took in 1.00 bytes for each that it lacked |
| The same with 250 hosts, at a scale of 1,000 | 9 minutes, and 20 before | 47 minutes, 7 minutes and 1.02 bytes |
| The same at a scale of 2,000, where that site's links carry 100 to 200 kbit/s | 11 minutes | 157 minutes, 77 minutes and 3.15 bytes. A run of 1,000 hosts on such links was as slow, and was stopped |

The five days were not played with 12,000 hosts.

A whole night still takes over an hour, where the aim was minutes. The profile is flat, and one goroutine runs at a time, so more cores don't help.
Files are scaled down, but chunks, manifests and messages are not. So these runs overstate overheads, and say nothing of CPU.
