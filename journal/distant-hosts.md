# Hosts across a WAN

## The problem

A host that fails over backs up across a link that was never meant for it, and three things went wrong. All figures are single runs of `meshvault-lab remote`, on shared machines.
"Bytes" counts all that was offered to the link in both directions, dropped packets included, over the data. "Time" is over what the link needs for the data alone.

| | ab4c962 | Now |
|---|---|---|
| One host, 20 MB, 5 Mbit/s, 40 ms: bytes; time | 1.75; 1.50 | 1.09; 1.12 |
| The same over 250 ms | 1.14; 1.19 | 1.08; 1.23 |
| 12 hosts, 4 MB each, 4 Mbit/s, 250 ms | 2.16; 1.63 | 1.24; 1.09 |
| 24 hosts, 50 MB each, 200 Mbit/s, 250 ms | 1.10; 1.24 | 1.23; 1.28, and in a second run 1.12; **1.45** |
| The slowest local backup of 5 MB meanwhile | 47.9 s | 1.3 s, and 0.15 s at the median |
| One host, 200 MB, 200 Mbit/s, 250 ms | 1.22; 1.59 | 1.05; **1.82** |
| One host, 5 Mbit/s, 250 ms, with Reno | 1.08; 1.16 | 1.08; **1.33** |

The bold times are worse than before. A host now starts with two uploads where it started with all, and so takes about two seconds longer to fill a fast, long link.

## Local hosts waited for memory

A node reserves an upload's memory before it reads it, and a distant host holds that for seconds where a local one holds it for milliseconds. Charging bytes only as they
arrive can deadlock, with every upload half received. So connections that are far, or have proved slow, get budgets of their own.

## A host took its own queue for stalled nodes

It sent up to 28 uploads at once, pinged on further connections, and repeated each upload whose ping was late. Now [heartbeats](small-calls.md#heartbeats) show that a node is alive, a silence
that passes makes the host more patient, and a repeat is withdrawn if the first attempt comes back to life. The node says when it began and ended reading an upload, and the host
sets the size and number of its uploads from that.

| Uploads at once on a slow line | BBR over 250 ms: bytes; time | Reno |
|---|---|---|
| Two | 1.24; 1.18 | **1.08; 1.34** |
| One, on whichever connection is free | 1.09; 1.22 | 1.08; 1.95 |
| One, which waits a moment for the last one's connection | **1.08; 1.23** | 1.08; 1.54 |

Reno and CUBIC start slowly again after each gap, and BBR overflows the queue when there are two. So the host looks at which it has.

**A wrong guess: that the node's wait should never count as transfer time.** With 24 hosts, an upload that waited for memory arrived meanwhile in the node's socket, and was then read in no time.
The host concluded that its line was fast, sent larger uploads, and made the wait longer: the run took 105 s, not 60. The wait now counts on slow connections. It still doesn't on
quick ones, where a busy site must not get small packs.

Restarting BBR on a host's connections, as [between sites](changing-links.md), took 65.6 s against 61.4 s with 24 hosts, and changed nothing for one. It was not committed.

## Filling a long line

Starting with two uploads of 1 MiB, a host took the slow start for a slow line. It now opens six connections and sends 160 KiB on each. If one arrives as soon as TCP's doubling allows,
the line was not the limit, and the batches jump. One host with 200 MB, at 200 Mbit/s and 250 ms, three runs each on eight cores:

| Connections at most; largest batch | Time | Bytes |
|---|---|---|
| 16; 2 MiB | 1.62 to 1.71 | 1.10 to 1.14 |
| 12; 5 MiB | 1.54 to 2.05 | 1.15 to 1.20 |
| 6; 4 MiB | 1.59 to 1.64 | 1.11 to 1.16 |
| **6; 8 MiB** | **1.54 to 1.57** | 1.09 to 1.16 |
| 4; 12 MiB | 1.52 to 1.63 | 1.08 to 1.10 |

The aim of 1.4 is missed. Each connection rests for a round trip after every upload, and a late one gets almost nothing beside the others under BBR. Several uploads on one connection would mend both, and
were not built. A limit for the probes that was half a round trip stricter took a fast line for a slow one, and gave 1.84 and 2.07.

At 5 Mbit/s one host takes 1.20 times its bytes' time, and 1.13 with Reno, which needs four uploads at once after the probes' losses: with two it took 1.52. Two things got worse. Twelve hosts
on 4 Mbit/s send 1.29 times their data, where they sent 1.24, and Reno on the fast line takes 2.69, where it took 2.52. CUBIC could not be measured.

## A dead first site

Every command waited 6 s for a site that dropped its packets. A shorter limit would also give up on a site that is merely far, or behind a slow name service. So after 300 ms the later sites are dialled
too, and the first is left only once one of them has accepted and it still has not. Commands now lose 0.8 s.

## Silent connections

Handshakes took turns, and a peer that sent nothing kept its turn for a second, so 6,000 of them delayed a backup by 22 s. A turn now lasts only from a whole hello until the answer is ready,
which is the part that uses the processor. The same backup takes 0.15 s.
