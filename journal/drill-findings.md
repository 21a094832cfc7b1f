# What the drill found

The drill and its checker were written before the product ran, and had met only doctored histories. These are
their first runs against real nodes: as root, on shaped links, confined to 8 cores of a machine that other work
kept at a load average of 30 to 90. Times are upper bounds. `--settle` was 45 s, not the default two minutes.

| Seed | Sites × nodes | Load | Faults asked for | Backups | Restores | Faults | Violations |
|---|---|---|---|---|---|---|---|
| 1 | 4 × 3 | 20 s | default | 135 | 494 | 10 | 0 |
| 2 | 4 × 3 | 60 s | all | 343 | 844 | 27 | 0 |
| 3 | 4 × 6 | 60 s | all | 273 | 842 | 25 | 0 |
| 4 | 4 × 3 | 40 s | both fills, `cut` | 295 | 848 | 18 | 0 |
| 5 | 4 × 3 | 45 s | all | 516 | 893 | 16 | 0 |
| 6 | 4 × 12 | 50 s | all | 152 | 42 | 16 | **1** |
| 7 | 2 × 3 | 60 s | all | 658 | 786 | 19 | 0 |
| 8 | 4 × 3 | 50 s | `drain`, `destroy-site`, `roll-back`, `cut` | 251 | 768 | 34 | 0 |
| 9 | 3 × 3, built with `-race`, `--settle 90s` | 50 s | all but `rot-site` | 137 | 403 | 18 | 0, and no race |
| 6 again | 4 × 12 | 50 s | all | 124 | 538 | 12 | 0 |
| 11 | 4 × 3 | 60 s | all but `rot-site` | 509 | 1,036 | 28 | 0 |
| 13 | 3 × 6 | 60 s | all but `rot-site` | 484 | 877 | 29 | 0 |
| 17 | 4 × 3 | 60 s | all | 435 | 915 | 21 | 0 |
| 18 | 4 × 6 | 45 s | all but `rot-site` | 297 | 883 | 24 | 0 |
| 19 | 3 × 3 | 45 s | both rots, `fill-site`, `kill`, `cut` | 309 | 656 | 10 | 0 |

The expectation was a long list of violations, and it was wrong. More came from reading the histories of runs
that passed, for slow requests and for failures that the checker excuses, and from asking why they passed.

## A destroyed site waited for a node that had been removed

The one violation. The drill drained and removed `newark-1`, and later emptied every disk of the site. An empty node
knows only its configuration, which names the founders, so all twelve waited for `newark-1`.

Letting a majority of the founders form the site would end the wait. It would also let two empty nodes form a second
site while the node that has the data is merely slow to start. So the rule stays, and the remedy is
`kit rebuild-site` with addresses. Neither `status` nor the runbook said so for this case, and the drill didn't do
it. Now all three do. Seed 8 is the run that shows it: the second run of seed 6 ran out of time before that fault.

## A quick restore held back collection for 30 s

No violation, but in each of the first five runs the space came back 25 to 34 s after everything was forgotten, at
every site. That is one lease, and it began with the last restores, not with the last fault.

A restore opens its pin without waiting for it. One that finished first cancelled that call, took the cancellation
for a failure, and never ended the pin, which the site had opened all the same. The call now outlives the restore by
up to a second. In seeds 8 to 13 no site took over 9 s.

The pin of a killed backup, or of a leader that died while receiving, still lasts its lease.

## A full disk stopped the node

Known from the code, and the drill excused it by restarting the node. Pebble can't survive a failed write to its log
or manifest, and even a restore writes to the site's log: a pin, and an entry for the audit. `fill` never
provoked it, because Pebble allocates its log some megabytes ahead.

| Option | Verdict |
|---|---|
| Exit with a clear message | One runaway log file on every machine would end all restores. |
| Serve restores with no pin and no audit entry | Filling a disk would switch the audit off. |
| One ballast file, deleted at the first `ENOSPC` | Whatever filled the disk takes that space too. |
| 16 pieces of 1 MiB, each given up when a write needs it, and then wait | Chosen: `internal/site/headroom`. |

These were reasoned, not measured. Compactions get no ballast, since they can fail and run again. A node that waits
is not ready, hands over the leadership, and is named in `status`. `TestDisksFilledByAStranger` fills three real file
systems to the last byte, restarts the site on them and restores. The drill no longer restarts a full node, and
`fill-site` now leaves nothing half of the time.

## A site with no leader cost a host 30 s

The client had one timeout for a site that is crowded and for one that says it can't serve. Silence still gets 30 s,
because that is how a site looks when thousands of hosts dial it. When a node says that it can't serve, or all have
died, and none has been ready for 4 s, the host moves on and reports the node's reason. With two of three nodes
killed, a backup reached the next site and finished in 5.6 s. The last site in a profile keeps the 30 s, so that a
restart is waited out.

A host tries each site once. In seed 7, backups left their own site while it restarted and then failed at one that was
cut off, some seconds after the first was back.

## The drill missed a bug that was put there

To learn what a pass is worth, the collector was built without its second mark, so that it frees chunks of snapshots
that were listed while it ran.

| Drill | Collector | Result |
|---|---|---|
| 40 s, 442 backups | No second mark | Missed |
| 30 s, 389 backups, with `revive` | The same | Missed |
| 30 s, 329 backups, with `revive` | The same, and 0.5 s between weighing and condemning, as in a larger store | Caught: two snapshots lost, under `whole` and `saved` |

Hosts draw from a shared pool so as to send what a site is freeing, but some snapshot nearly always keeps those bytes.
The new `revive` operation makes real garbage live again, several times a second. `gc` also has its own actor at each
site now: a collection takes seconds, and had kept the operators from giving it anything to race with.

The drill is still weak here. A site that is always receiving always has a pin, so most collections under load defer
their garbage and free nothing. The collector's own tests, which stop it at each step, are the better evidence.

## Other limits of these runs

- `rot-site` holds off all other faults and writes, at times for half of a run. `--without rot-site` is denser.
- Most restores come after the healing. Under faults there are some tens to some hundreds a run.
- No node in any run had to use its ballast, so only `TestDisksFilledByAStranger` and the package's test cover that.

## Power cuts on separate machines

One run, on commit fada3de: two sites of three nodes, each node a virtual machine with two cores, the sites 80 ms and 200 Mbit/s
apart, and the drill on a seventh machine (`drill --profile P --site hamburg,santos --outages --seed 42 --duration 200s`). A power
cut killed a machine's processes and dropped its unsynced writes. There were seven cuts of one node, after one of which the node
came back with an empty disk, and three of a whole site. The first of those fell in a 45 s partition, when the site held the only
copies of its latest backups.

It made 2,281 backups and 796 restores, with no violation, and both sites ended healthy. With `--outages` the checker
excuses requests that fail, so this run shows that nothing confirmed was lost, and not that every request was served. The
cuts drop whole blocks and never tear one.
