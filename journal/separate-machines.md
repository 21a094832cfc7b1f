# Separate machines

The results are in [Earlier runs at scale](earlier-scale.md), and come from [the run at full size](#at-full-size). The first run was smaller. Machines were scarce: three requests for a first handful were refused, and later ones were met
in part. I ended with 41 of 2 cores, of which 30 were there when the long run had to start.

## What to shrink

A thousandth of Halvard is 180 GB at each site. A machine had room for 23 GB, so that takes twelve a site, and I had six.

| Option | |
|---|---|
| Shrink everything to a third | Keeps the ratios, but a night of 10 s is too short to put four faults in, and the backlog would be 13 GB |
| **Keep the nights and the backlog, and shrink the old data** | Replication, the thing in doubt, runs at its true size. Collection and the index see under half of theirs |

Only 8 GiB of each disk could lose unsynced writes. So the power cuts came in the first nights, and the first rolling upgrade
also moved each node's folder to the larger disk.

## A driver that shares nothing

Regenerating the seeded data for comparing would need every verifying machine to replay every night. A fingerprint of the source
in the snapshot's tags lets any machine check any restore. The price is that a mismatch doesn't name the file.
Each step is a process of its own that replays only the *plans* of earlier nights, so a power cut to a hosts' machine between steps costs nothing.

## A handshake storm

While rehearsing on one machine, 24 nodes on five busy cores stopped working altogether, three times of three: no leader, and
nearly all of 96 backups failed. TLS handshakes were 56% to 58% of the CPU. A call that found no idle connection dialled one,
and a call that timed out closed its own. So slowness made handshakes, and they made slowness.

A node now dials each peer one connection at a time, and waiting calls take the first that comes free (c7ad7a2).

| 4 GB from 96 hosts, load 100 to 120 | Saved in 60 s | Node CPU | Of which handshakes |
|---|---|---|---|
| Before, two runs between the others | 0, 0 | 200, 221 s | 56%, 58% |
| After | All in 17 s; all in 25 s; 62 | 50, 65, 174 s | 12%, 14%, 25% |

The third run shows that this is damped and not gone: a cancelled call still costs its connection. On 24 real machines there was no storm, but those
ran only with the change.

## Rebuilding: the wrong bottleneck

A lost node was rebuilt at about 100 MB/s with 6 nodes and with 12. Reading the planner, I saw that every node sends to the same
emptiest target, and was sure that this was it. With the targets spread (00aa94e), 24 nodes took 13.3 s for 1.75 GB, against 13.8 s for 1.73 GB.
I reverted it. The machines were mostly idle both times.

My explanation, which I have not tested, is the sources. Packs lie on ten neighbours, to keep the number of shapes small. Nine tenths of a
node's packs are then also on its nearest neighbour, which must be read for about as many bytes as were lost. Both limits would have to go, and the
second means scattered placement: more shapes for every survey, and more sets of three nodes whose loss loses data. [That was half of it](rebuild.md).

## Other things seen

- The backlog drained at 1.16 times its bound, but that night's fresh snapshots took 2.4 times a quiet night's at the returning site. Every node had
  restarted seconds before, so the links were cold, and in the first 20 s 200 fetches timed out on a holder that could not confirm its state.
  I had no time for a second heal to tell these apart.
- Several WAN connections stayed in BBR's start-up for minutes, since it never leaves that while the application is the limit. They sent up to 19% of
  their bytes again, on queues shorter than the lab's.
- I had reckoned with packs of 16 MiB. They averaged 3.5 MB where hosts upload, and 1.6 MB at a site that mostly receives: a lone segment leaves at once. That makes
  the pack table five to ten times larger than docs/scale.md had said. It is not fixed.
- Two growth runs were lost to my own scripts: one restarted a node before the killed one had let go of its port, and one took an empty `status` for a healthy one.
- With eight machines of hosts and an earlier build, six nodes took in 267 and 303 MB/s and restored 476 and 415, and twelve took in 490 and restored 721.
  That is 81% to 92% of linear for backups, and 76% to 87% for restores.

## At full size

Twelve machines a site hold the whole thousandth. Two things had to give.

| Problem | Choice | Cost |
|---|---|---|
| The old data needs 17 minutes of the capped links | Lift the caps and the loss for it, and keep the delays | No figure for a first night. It still took 10 minutes: a link carried 40 to 80 MB/s, with its gateway 70% busy. |
| Only 8 GiB of a disk can lose unsynced writes | Nine nights without most of the old data came first, for the true power cuts. Then all was forgotten, and the nodes moved to the larger disk. | On the full store a cut is only a silent kill. |

`gc` then took every site from 30 GB to no pack at all, in 2 to 7 s.

### Fresh snapshots at the returning site: the wrong suspect

An earlier run at this size lost its logs and its scripts, and its last comparison was never reported. As remembered, one run each: 2.2 TB logical, no failed
backup, quiet nights of 39 to 44 s, 54 s with faults and 66 s with a failover. Fresh snapshots at singapore took 88 s (a3610e0), 94 s (11e781d)
and about 135 s (ec8b40d), with one gateway saturated.

So I suspected the gateways, and profiled all 48 nodes through two heals at 41a8de6.

| Away for | Fresh snapshots at singapore | Its busiest gateway | Its leader |
|---|---|---|---|
| 3 nights | 68 s | 46% busy | 39% |
| 14 nights | 89 s | 61% | 71% |

The links were nearly full throughout. The cause is the bytes: a host keeps each night's files for two nights, so tonight's snapshot needs last night's
too, and its databases need 14 nights of changes. Two nights alone take 57 s, or 1.75 times a quiet night, so the aim of 1.5 can't be met on this workload. I left the workload as it is, since real hosts
keep their files longer still.

At feeb05d, which gives a link's two directions different gateways, it was 105 s. The machines were slower by then and the databases larger, so the
two runs say nothing for or against that change.

### Does a night cost more in a larger store?

CPU seconds of a site's nodes in the first 34 s of a quiet night.

| | 5 to 8 GB stored | 114 to 160 GB |
|---|---|---|
| 41a8de6, the same two nights, at hamburg | 101, 102 | 113, 102 |
| The other three sites | 111 to 124 | 177 to 227 |
| 41a8de6, 45 minutes later, all merged | | 207 to 248 |
| feeb05d, within four minutes of each other | 150 to 192 | 199 to 268 |

The second row is merging: those sites had over 65,536 small packs, and so merged through the night. The third looked like a regression, with the last commit at
13 s for 5. But the profile had the same shape, the index was a few percent of it, and stolen time had quadrupled. A new, small mesh on the same
machines then also took 10 to 13 s to commit, so the machines had slowed. That control was not clean, since the large mesh ran idle beside it.
What is left, 1.4 times, mixes the store's size with databases that had grown for 25 nights and a longer list for `watch`. Its highest figures are newark's, which was collecting.

### Growth, twice

| MB/s at b989ad1; at 8d88203 | 3 nodes | 6 | 12 | 24 |
|---|---|---|---|---|
| Backup | 133; 125 | 203; 321 | 745; 746 | 1,248; 1,263 |
| Restore | 370; 398 | 546; 482 | 1,040; 1,034 | 1,887; 1,925 |
| Rebuild | 165; 134 | 186; 157 | 153; 169 | 240; 261 |

In the run of 203, 91 backups ended within 46 s and the last at 79 s. No node logged anything, and I did not find the cause. A third run of six nodes, of which I kept half the
hosts' records, gave at most 394 and 606. Its rebuild was lost to the same slip as before: my script started a node before the killed one had let go of its port.

### Also seen

- A link's round trip was only ever lowered, so after I added the delays `status` still had 1 ms. A longer one is now believed after five minutes (8dbbf84).
- Packs still arrive small from other sites, at 1.3 MB. Merging them copies nearly every byte once more, at 250 to 300 MB/s a site.
- While singapore was away, 14 nights came within 2 to 4 minutes, and the other three sites needed 7 and 9 minutes to share them. Their links would allow about 5.
- One node of hamburg reached 2.29 GB in the second of those spells. I took no heap profile, so the cause is not known.
- The last `gc` at newark had not answered after nine minutes, when I stopped the nodes. The site had begun a collection of its own just before, which took 395 s beside
  the restores. `gc` waits for one that begins after it asks, and that one was in its 144th second.
- The worst night of faults took 49.6 s at feeb05d, against 35.9 s at 41a8de6. It also lost a node for good, and cut newark later, on slower machines. One run each can't tell these from the build.

## On slow, cold disks

The thousandth was run again on the rewritten storage, with capped disks and memory as flash. [Earlier runs at scale](earlier-scale.md) has the figures. The first night ran on f4dc554, and the nodes were then upgraded in place to a build shortly before 09bc044. The growth ran on 4f1700c.

- **Slow disks cost the night 2%**, and the hosts' commits 13%. The links set the time, and the busiest disk did about 12 operations a second.
- The first 115 GB took 13 minutes to reach all sites, most of it without caps or delays. I did not find what held it to about 150 MB/s a site.
- I ran the fast nights first and the slow ones after, not in turn.
- At hamburg `gc` waited 10 s for pins, condemned 16 GB, and deferred all of it behind the running backups. The other sites, whose backups had ended sooner, freed theirs.
- Three node machines were lost near the end of the restores, two of them at newark, whose restores were all equal. I don't know why they went. One belonged to a site that was idle.
- **Many restores at once read 1.7 to 1.8 times their bytes** at 6, 12 and 24 nodes alike, while one alone reads each byte once. Windows that leave memory before their second reader comes would explain it, and so would
  reads that wait 500 ms and are then rebuilt from parity. I did not tell them apart. The disks moved 70 to 85 MB/s each and the nodes used half a core, so I don't know what limited those restores either.
- The rebuild is timed from the empty node's start until `status` was healthy, for 2.5 to 3 GB, so its fixed delays count against it.
