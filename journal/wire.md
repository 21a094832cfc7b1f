# What a replicated byte costs

## The problem

In the `incompressible` night one site takes a gigabyte of noise, and three others copy it. That cost the nodes 77 s of processor time, where hashing, AES,
coding and the kernel's copies [need about 16](spindles.md#the-roofline). The first release took 156 s, and the aim was a quarter of that.

One build's figure varies by a tenth between runs on a quiet machine, and by a factor of two between virtual machines. So I went by counts: calls by method, bytes by
hop, resident memory, and the goroutines' blocking events in an execution trace. Seconds are from `perf` unless they are a whole night's.

| For the night | Before | After |
|---|---|---|
| Copies in user space from the link to the sealed pack, besides those in crypto/tls | 3 | 0 |
| The same from a shard's socket to its disk | 1 | 0 |
| Calls for segments: news, lookups, orders, fetches, hops | 28,400 | About 10,500 |
| Resident memory of all 24 nodes, GB | 8.3 | 5.3 |

## Frames between sites

HTTP/2 copied each reply through a pipe, woke a second goroutine for each frame, and allocated much for each call. [I had left it](small-calls.md#what-is-left) because
multiplexing seemed to need flow control of our own. It doesn't: a caller has asked for each reply, so it can read it straight into its final memory, and TCP holds back the rest.

| µs of processor time at both ends, on a busy machine | Small | Small, spaced | 4 MiB |
|---|---|---|---|
| HTTP/2 | 454 | 1,579 | 16,607 |
| **Numbered frames** (ee9e64d) | 123 | 933 | 6,870 |
| Frames inside a site, in the same two runs | 57, 58 | 486, 709 | 8,589, 6,977 |

A stream multiplexer from a library, such as yamux, would have kept the pipe and the second goroutine. I did not try one.

A paced link delivers a few packets at a time, and each woke the reader. One that knows how much is coming now sets `SO_RCVLOWAT`, and sleeps through them. A segment then wakes it
two or three times. Hosts don't do this, since they take arriving bytes for a sign of life. It was not measured apart.

## Memory that is used again

A page's first use costs more in a virtual machine than all else that happens to its bytes: on one of 8 cores faults were 23 of 76 s. Each received segment lay in fresh
memory for a minute, in case another site asked for it, and was copied to wait for its pack.

| Change | Measured | |
|---|---|---|
| A body is counted by its users and staged where it lies. The leader has it dropped once every site holds it (960f407) | All nodes: 8.2 to 5.7 GB | Kept |
| The collector goes by what it has to scan, not by the heap, which is mostly buffers (a234e45) | At scale 0.6: 447 and 416 MB at the largest node, then 345 and 402. The night took 52 and 46 s, then 48 and 43 | Kept |
| That, with headroom of only once the scanned bytes | Collections rose to 4% of a mixed night | Now three times (d944a2b) |
| A shard's bytes begin on a page of its request, so direct I/O needs no copy (7afb1c6) | 0.8 s of copying gone | Kept |

A buffer that nobody releases is left to the collector, and only releasing too often is a fault, which panics. So code that doesn't care needs to know nothing.

## Fewer calls

Such a night's calls cost 150 to 500 µs each, since each finds the threads asleep and the caches cold.

| Change | Calls |
|---|---|
| A segment that needs only hashing is staged by the call that fetched it | 2,800 fewer |
| Segments behind a long queue wait up to 80 ms, and share a lookup at the leader | 9,300 lookups became 3,500 |
| While the links are fast and behind, noise is cut at up to 4 MiB, tapering to 1 MiB at the end of each upload (651cae6) | 2,850 segments became 1,400, and 3,600 lookups 2,500 |

Six pairs of nights at scale 0.75 gave the large segments 2 to 7% less processor time, and one pair 25%. Their mean length was 11.7 s against 11.8. My first rule took the size from a site's slowest link,
and never applied: while hosts upload, the relaying links have shown no rate yet.

Asking only the node's own part of the index, and taking a sample for the whole, would need no call at all. It would now and then fetch and store a chunk twice, so it was not built.

## What does not depend on the bytes

**A wrong guess: that the bytes' path was nearly all of it.** The same night at `--scale 0.05 --rate 0.05` lasts as long and moves a twentieth. It cost 8.7 s on a machine where three quarters of the night cost 19.6.

- Followers probed each other five times a second. They now leave most of that to the leader (b61b043), and so find a paused node within 1.8 s by the timers, not 1.2.
- The lab lists snapshots some 60 times a second, and each list confirmed its read with the voters twice. It is now once (443b010).
- After any system call the runtime's monitor thread polls every 70 µs or so. That was 4.8 of 58 s, and 2.2 with a timer slack of 1 ms on that thread (8d32c93). But only root
  can set one thread's, and threads that it starts inherit it. All threads now have 0.3 ms (508c467), which needs no privilege. With 1 ms for all, two nights took 55 and 51 s against 50 and 50.

## One gateway for all links, which was taken out again

Nearly every segment makes a hop from the node that holds it to its link's gateway. If one node carries all of a site's links, what it relays needs none. That could
only suit a site on one machine, since elsewhere the links are spread to spread the network cards. I built it for those (6dc6a80).

| | A gateway for each link | One for all |
|---|---|---|
| Gigabytes that made the hop | 2.9 | 1.1 to 1.4 |
| The night's processor time at scale 0.6, s | 48.0, 43.2 | 45.4, 39.1 |
| At full size, on a busy machine | 53.7, 46.6 | 46.3, 44.2 |
| Largest node at scale 0.6, MB | 345, 402 | 452, 447 |
| A mixed night of 7.6 s, when that node is paused | 7.3, 8.2, 9.2, 8.0 | 10.7, 10.1, 10.9, 10.7 |

It gains a twentieth to a tenth in the lab, and nothing for Halvard. And one node's pause then stops every link of its site.

## The result

Both builds in turn at seed 3, with priority on 32 busy cores. The figures include other work of the same hours.

| Nodes' processor time, s; largest node, MB; night, s | The first release | Now |
|---|---|---|
| `incompressible` | 132, 143; 476, 443; 12.5, 12.2 | 54, 47, 50, 50; 522 to 556; 11.3 to 11.6 |
| `mixed-gzip`, one run | 111; 849; 5.4 | 70; 660; 4.8 |

## What is left

In a last profile of 47 s on a busy machine the bytes took 26: AES 8.6, sockets 6.3, copies inside crypto/tls 3.3, faults 3.3, files 1.9, hashing 1.5 and page sums 0.9. Waking threads took 8.6.
Some 12 GB still cross TLS, as before: 5 of shards, 3 between sites, 3 on the hop and 1 from the hosts. **The quarter was not reached.**

| Option | Why not |
|---|---|
| Send shards outside TLS with only a MAC, since they are sealed already | Go's GMAC runs at 4.3 GB/s and its AES-GCM at 3.4. And a revoked node, which knows the mesh's secret, could then read them off the LAN |
| Records of our own after the handshake, sealed straight from and into the caller's memory | By the profile it would save a tenth. That is not worth a cipher protocol of our own |
| AES-GCM in vector instructions, or in the kernel | It should be three times as fast. Go has none yet, and these kernels lack TLS |
| The holder sends on a connection of its own | [Many connections overflow a link](transport.md#one-connection-in-place-of-eighteen) |
