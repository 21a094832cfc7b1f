# Raft's messages were half of all calls

## The problem

A mixed night made 48,000 calls, and 21,400 of them delivered Raft's messages. One entry is fifteen such calls on a site of six nodes: five appends, five answers and five notices
of the commit. A read that must be current is twelve. Each call had a reply that said nothing, a goroutine of its own, a CBOR envelope, and two threads to wake.
With the 3,500 probes they were a seventh of the nodes' processor time in a small-files night, and an unknown part of the fifth that the Go scheduler took.

## Options

| Option | Verdict |
|---|---|
| Carry a follower's answers in the call's reply | The answer to an append waits for a sync, and would hold up the heartbeats behind it. It saves a third at most. Not built |
| Send reads' heartbeats to a bare majority | It saves a third of a read, and makes each wait for the slower of two chosen nodes. Not built |
| Leases, so that reads ask nobody | A paused leader could then give a stale answer. Refused |
| **A connection for each link, with no replies, written by whoever made the message** (`rpc.Feed`) | Half the writes, and no thread wakes at the sender |

A reply also told the sender that its connection was alive. Now one message a second asks for a sign of life, and three seconds without one close the connection. An idle link has no timer.
Writing on the caller's goroutine must never block, since that caller may be the applier. So what the socket won't take goes to a backlog with a goroutine of its own.

## Measured

`go test ./internal/site/consensus -run - -bench 'Propose|Barrier'`, three nodes in one process, with priority on a busy machine. The processor time is the whole process's, over the operations.
Each figure is the median of three alternating runs, or the mean of two in the last column.

| µs of wall time; of processor time | Calls | A feed (07887ff) | And taken in batches |
|---|---|---|---|
| A read | 1,107; 1,700 | 432; 530 | 281; 460 |
| One proposer | 1,543; 3,000 | 730; 1,350 | 792; 1,400 |
| 256 proposers | 36; 160 | 57; 295 | 29; 158 |

**A wrong guess: that the receiver could step each message by itself.** A call had carried a batch, which Raft answered once. Without that, a loaded site did twice the work.

Whole nights on shared virtual machines could not show it, since two runs of one build differed by up to 85%. In a small-files night at scale 0.3 the nodes took 7.9 to 12.5 s before,
6.5 to 16.3 with the feed, and 5.8 to 12.6 with the fewer probes too.

## Probes

A busy node probed each other node five times a second. Any reply from a node shows as well that it is up, so a probe is now skipped if bytes came from there in the last tenth of a second, though never for more than a second.
A paused node is found at most 0.1 s later than before. A node's periodic loops also wake at common multiples of their periods. Neither was timed alone.

## Short tables

The pins, the logs' heads and the sites are scanned after almost every entry. I first judged a cache of them not worth its code, from a night of six seconds. The simulation then showed that the cost grows with the night:
after 30 minutes such scans were 22% of all processor time, since Pebble steps over every row that a table has had since its last flush. So tables of up to 512 rows now stay in memory, and the applier edits them there.
In a night of 1,200 small hosts the time in Pebble's iterators fell from 3.9 s to 2.1, in one profile each, of about 60 s in all. That night was no shorter.

## Tried beside it, and left out

Nights of `databases-gzip` at `--scale 0.3 --rate 0.3` on eight cores, alternating, with seeds 4 to 7.

| | Without | With | |
|---|---|---|---|
| Profile-guided compilation: the nodes' CPU, s | 19.8, 25.9, 42.3, 22.8 | 21.1, 23.5, 29.0, 21.4 | Within the noise, and the hosts' steadier figure did not move: 6.1 s both ways. The hot loops are assembly or inlined by hand, and a cold build took four more minutes of a core |
| Slices of 20 ms for threads that compress, so that small calls preempt them: the night, s | 3.9, 4.7, 3.8, 3.8 | 4.4, 5.5, 7.4, 4.2 | Worse. At full size on 32 cores it made no difference: 2.59 and 2.46 s against 2.53 twice |

A command's start costs about 7 ms, of which under one is our own initialisation. That was left as it is.
