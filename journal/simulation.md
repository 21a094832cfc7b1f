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
- **A seed that fails without a safeguard has found it.** Five finds were unrelated failures. `mutations` now runs
  the seed again with the safeguard in place, but that is another run, so the violation still has to be read.
- **Whole nights would take minutes.** A virtual minute of 12,000 hosts takes 8 to 15 s of one core, and the profile is flat.

## Which safeguards it notices

Each was taken out in turn. The aim was a find within ten minutes on 32 cores, which is 19,200 s of CPU. Each figure is
one hunt, so it is good to a factor of a few.

| Taken out | Seeds | CPU seconds |
|---|---|---|
| `unsynced-shard` | 1 | 167 |
| `no-drop-proof` | 2 | 24 |
| `trusted-root` | 2 | 48 |
| `no-rebuilding` | 7 | 141 |
| `no-inventory`, seen only as space that is not reclaimed | 9 | 140 |
| `stale-index` | 11 | 184 |
| `majority-restart` | 11 | 223 |
| `no-restating` | 12 | 221 |
| `early-drop` | 12 | 284 |
| `hasty-loss` | 20 | 647 |
| `same-log` | 21 | 473 |
| `bad-sector` | 26 | 719 |
| `dropped-base` | 28 | 686 |
| `unread-manifest` | 78 | 1,073 |

**It did not find the other fourteen:**

| Hunted for | Taken out |
|---|---|
| 44,000 s | `late-drop`, the first release's loss of data, which takes out three safeguards at once |
| About 17,500 s each | `repeated-command`, `unfetched-manifest`, `no-spare`, `revive-released`, `no-sync-first`, `no-inheritance`, `hasty-retirement`, `no-successor`, `no-pins` |
| About 10,000 s or more each | `no-fencing`, `skipped-source`, `overtaken-check`, `endless-claim` |

The bug behind `repeated-command` was first found by the simulation, and once more after 178 seeds, so luck counts for much. Most of the others
stand behind another safeguard, or need three rare events in order. A clean run says little about them, and their own
packages' tests must. The catalog's rules have a model of their own, which plays far more histories ([cross-site-expiry](cross-site-expiry.md)).

Two rules have no mutation, since no small edit removes them: a pack's two spares, and a restarted voter's absence from quorums.

## What it found

| Finding | Outcome |
|---|---|
| A paused node repeated a `forget` after its client had finished and the snapshot was undeleted | Mended |
| A node without a vote took a forwarded Raft message's sender for its author, and lost its leader for good | Mended |
| A backup whose commit outlasted the host's patience was run again, and saved twice | Mended |
| Handshakes filled links of under 200 kbit/s, so sites never made contact | Mended |
| The shard map retried a failing disk without a pause, and wrote 490 MB of log | Mended |
| `gc` stalled for a minute, and failed at a full site. An added site said too early that it had everything | Mended |
| A site that is rolled back can fork its catalog log, and stay in `rebuilding` | [Mended](forked-logs.md) |
| A rebuilt site called itself healthy without two snapshots, while the disks of their only other holder were away | [Mended](rebuilding-site.md#when-a-rebuild-ends) |
| A snapshot whose parent is freed during its backup is saved as a sibling | Left: it takes a backup longer than the trash period |

The last campaign, on two builds of the same hour, played 10,055 seeds in 55 hours of CPU. None lost data or gave a wrong answer. Three failed:
one with the forked log, and two with the first of the false alarms below. Twelve seeds reach 64% of the 2,956 branches in the nodes' code.

Two kinds of failure are false alarms. A rollback can undo `site add`, and `status` then rightly says to run it again, which the drill's
operator does not do. And Pebble can answer EIO with a fatal error that ends the whole simulation, where it would end one node. A node now stops before Pebble sees that error.

## Nights

| Run | CPU | Result |
|---|---|---|
| 500 hosts in 20 minutes, at a scale of 2,000 | 4 minutes | The last snapshot was everywhere after 30 minutes |
| 250 hosts in 10 minutes, at a scale of 1,000, for seven nights. One site is away for five days | 20 minutes | It listed its backlog after 48 minutes, where its links need 46. Half of the hosts were current there after 6 minutes. It took in 1.07 bytes for each that it lacked |
| 12,000 hosts in eight hours | Stopped after 67 minutes | 4.7 of the hours were played, with 7,079 backups. Three sites lacked under ten snapshots each, and the fourth 325, a number that grew slowly |

Files are scaled down, but chunks, manifests and messages are not. So these runs overstate overheads, and say nothing of CPU.
