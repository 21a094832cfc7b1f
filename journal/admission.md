# Letting a crowd in

## The problem

Every host's timer may fire at once. A node must then neither run out of memory nor let one caller, or a few slow ones,
hold up the rest. The measure is `TestCrowd`: 3,000 hosts enrol at one instant at a three-node site, and then back up at one instant.
All runs were on a shared 32-core machine, single runs, at the load averages given. Trust the failures and the memory more than the times.

## Refuse or queue

Answering "busy" and letting hosts back off makes the order a lottery, and a refused upload has been sent in vain. A call instead
waits before its body is read, so TCP holds the bytes at the sender and waiting costs the node a goroutine. Callers take turns, and the
budget is in bytes, because calls differ in size by five orders of magnitude.

| 3,000 hosts, 512 KiB each | Load | Failed | All saved | Nodes' peak memory |
|---|---|---|---|---|
| No budgets (the three constants in `rpc/admit.go` set to 1 TiB) | 126 to 161 | 0 | 9.5 s | 1,493 to 1,833 MiB |
| Budgets | 6 to 12 | 0 | 6.3 s | 1,038 to 1,135 MiB |

Without budgets only the garbage collector's soft limit, 1,956 MiB, stood in the way. With them, 400 hosts of 4 MiB each peaked at
1,108 MiB too, and 3,000 of 64 KiB at 432 MiB.

The first version (1f07277) had one budget, taken before the body was read. By arithmetic, about forty uploads over slow links
would have held all of it while the node sat idle. There are now three, for receiving, working and sending (55be92f), and
`TestSlowSendersDoNotStopOthers` holds twenty uploads open to prove it. The same reading found two ways around any budget: HTTP/2 buffers a
whole window before a handler runs, so it is now for nodes only, and a one-byte CBOR item can decode to a 56-byte struct, so items are counted first.

## The failure was somewhere else

I expected memory to be what broke. What broke was the handshake. All 3,000 shared the CPUs and all finished late. After a second each host
suspected its node, pinged the others and tried them too, which multiplied the handshakes, and after five it gave the site up as unreachable.

| Hosts that failed to enrol, of 3,000 | 32 cores | Everything on 2 cores |
|---|---|---|
| Handshakes all at once; 5 s for a site that hasn't answered | 213, 922, 2 (load 70 to 300) | 2,371 (load over 230) |
| 256 at a time in order; 30 s once a machine has accepted TCP | 0, 0 (load over 230; 6) | 18, 1,144, 1,035 (load 80 to 300) |

Both changes went in together, so I can't say which mattered more. The price of the second is that a site whose processes are all frozen takes
30 s to fail over from, not 5. A dead or cut-off site is noticed as quickly as before. The two cores were shared with other work, and
that case is not solved: a handshake and first call cost 2.3 to 3.0 ms of CPU at both ends together, and a waiting host may make six.

## The hosts made the crowd worse

Reading the client again showed why they gave up. A ping that ran out of time counted as a refusal, so a host left after about 10 s and
not 30. And each silent node was pinged as well as called, and pinged again, so a host stood in the queue six times or more.
Now a node that has not greeted a call is never pinged, and each further node waits five times as long as the one before (608e927).

| 3,000 hosts, 4 KiB each; the machine's load was 40 to 150 | Failed before | After |
|---|---|---|
| Hosts and nodes on two cores with 8 busy loops; only the changes above | 2,075 | 69 |
| Only the nodes on those cores, with 8 busy loops; all changes | 2,829 | 0 |
| The same with 16 busy loops; not run with the last change | 1,233; 2,992 | 545; 48; 1,012 |

I had taken the queue for the whole problem. Starved nodes also lose their leader, and "electing a leader" looked to a host like an
outage. What tells the two apart is that in a crowd no node refuses a connection, so such a site now gets a second try. Waiting
without limit would cure the last row too, but a frozen site looks the same, and a person at a terminal should hear of it within a
minute. Unattended jobs have `--retry-for`. With hosts and nodes on the same starved cores, the test's one process could not even finish its
own dials in time, which says nothing of real hosts.

## Batching TLS records

crypto/tls makes a system call for each 16 KiB record. `rpc/conn.go` gathers 256 KiB for each instead, and holds the buffer only while bulk is moving.
`BenchmarkStream` keeps both versions; the figures are MB/s over loopback, both ends in one process.

| | Plain | Batched |
|---|---|---|
| One core, five runs (load 119) | 543 to 652, median 585 | 589 to 754, median 614 |
| One core, three runs (load 2) | 396 to 586 | 458 to 1,143 |
| Four cores, three runs (load 2) | 482 to 523 | 683 to 975 |

I had guessed at half the CPU. On one core the gain is within the noise; with the two ends on different cores one stream is about 1.6 times as fast, so it stays.
