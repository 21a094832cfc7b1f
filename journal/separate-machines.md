# Separate machines

The results are in docs/scale.md. Machines were scarce: three requests for a first handful were refused, and later ones were met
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
