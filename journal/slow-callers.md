# Slow callers hold nothing that others wait for

## The problem

A node took a request's whole size from a line before it read a byte, and held a reply's until the last byte had left. A share bounded one caller, but not a group. Eight uploads of 16 MB filled the line, and every call of every host waited in it, `status` too.
Release 0.6 had a second set of lines for slow connections. It guessed the set from a connection's last transfer, and the slow ones then stopped each other. Reports and test restores reserved from the line of uploads and reads.

Testers showed six ways in which that stopped a healthy site: see [the bug](bugs/slow-hosts-stop-the-site.md) and [its twin](bugs/reports-stop-backups.md).

## Options

Only the last was built. The figures of the others are arithmetic, for 500 hosts with three uploads of 16 MB each, at three nodes.

| | |
|---|---|
| A shorter limit on stalls | It does nothing for a host that is slow but moving |
| Charge bytes as they arrive | At 10 Mbit/s, 128 MiB fill with the first 1% of 500 bodies in five minutes, and none can end. Letting only the oldest go on avoids that, but a quick host then waits for a slow one again |
| Move a slow body to a line for slow ones | That line holds eight. The ninth must stay or be dropped. And a host at 500 Mbit/s and 80 ms is slow for its first second, and then queues behind the 500 |
| Drop the slowest when others wait | A reply can be dropped only by breaking its connection, and a slow host may never finish. It needs a ranking of hosts by speed, which is one more guess |
| Have hosts ask for less at a time | Uploads already shrink to four seconds of the line. It does not help when a line changes, a host freezes, or the host runs 0.6 |
| **Move a slow body out of memory** | Chosen. It is what nginx does with slow clients. It needs no guess about a host, and no change of the protocol |

## The rules

1. **Memory is a line or a pool.** Work waits in a line. Nobody can wait for a pool: `budget.Pool` has no such method. Only a pool may be kept while the node waits for a host.
2. **A transfer keeps its place in a line only while it keeps pace,** which is 1 MiB in every 20 ms. Eight such transfers are 400 MB/s, so whoever waits behind them waits for the node. Time in which the socket had bytes, or room, does not count against the host.
3. **A transfer that lags moves to a pool, and if that is full to the spool.** That is a nameless file in the data folder, sealed with a key that dies with it. There it takes 32 KiB of memory, and may be as slow as it likes. A whole request then joins its line again, and is read back.
4. **A reply never waits.** Its memory is there already, so it goes to a pool at once, or is sent from where it is until it lags. The spool then gets TLS's records, since TLS takes a write that times out for the connection's end.
5. **Each kind of call has lines of its own:** transfers, other large requests such as commits, reports, and test restores. A method with a `Reserve` is a report unless it says otherwise, so a new one can't stop backups. Reports and tests are background work to the budget.
6. **A small call has no line.** A connection has one call at a time, and connections are bounded and measured.

All of it is in `rpc/transit.go` and `rpc/admit.go`. A handler has nothing to remember, unless it waits for another site: it does that in `rpc.Aside`, which moves its call to a pool meanwhile. That can't be left to the client of the other site, since only the handler knows that it holds no later line.

## Why it can't deadlock

The order of the lines is that of their declaration in `budget/uses.go`:

1. `Receiving`, `LargeRequests`, `ReportRequests`, `TrialRequests`: a request's bytes.
2. `Working`, `LargeCalls`, `Reports`, `Trials`: its handler.
3. `Bases`, `Expanding`.
4. `S3Reading`, `S3Writing`, `Opening`, `Closing`, `Surveying`.
5. `Packing`, which the writer gives back without needing anything.

Work asks for all that it needs of a line at once, and only for a line after all that it holds. Each line has a floor that admits a request however large it is. So whoever holds the last line that anybody holds waits for no memory, and ends. By induction all do.
Half-read bodies add no cycle. One in memory has its whole size already, and one in the spool has its whole size there, and holds no line when it asks for `Receiving` again.

In tests, `budget.InOrder` makes every call of a host or an operator panic if it breaks that order, and `Budget.Line` panics for a pool.

## A wrong guess

The old lines also kept the number of flows on a thin line small, which this design overlooked. See [what that broke](bugs/slow-restores-on-one-line-give-up.md), and what mends it.

## S3

An S3 request streams, and already kept only memory for which nobody waits. But 2,048 stalled requests used that up, and all others got 503.
Now, if no memory is left, a newcomer whose owner has under 8 MiB takes the place of a request for which the node is waiting, if that one's client has been silent for ten seconds, or if it is slow and its owner has more requests than the newcomer's. The client repeats it, as it would after a 503. An owner's oldest request is never cut off while it moves, so a slow owner finishes.

## What was measured

`BenchmarkSlowHosts` in `test/e2e`, once, on 32 idle cores. Three nodes share one disk. Each of 500 hosts has three uploads of 16 MB or six reads of 8 MB on their way, and they are frozen or share 10 Mbit/s.
From three seconds after they all begin, another host backs up and restores 20 MB nine times. Times are seconds: the median, and the worst.

| Beside | Backup | Restore | `status` | Largest node, MB |
|---|---|---|---|---|
| Nothing | 0.17 to 0.20 | 0.07 to 0.08 | 0.03 | |
| Frozen uploads | 0.25, 0.45 | 0.11, 0.15 | 0.03, 0.05 | 373 |
| Thin uploads | 0.21, 0.30 | 0.09, 0.14 | 0.03, 0.03 | 363 |
| Frozen reads | 0.32, **6.0** | 0.12, **1.2** | 0.03, 0.12 | 982 |
| Thin reads | 0.26, **5.4** | 0.09, **1.5** | 0.03, 0.07 | 1,031 |

No slow host's call failed. The medians are within twice the time alone, but the worst beside reads are not. A node learns that a host is slow only once it has read a reply for it, so 500 restores that begin in one second make the site read and spool 24 GB. That is the likely cause, and was not traced.

The lab's `mixed` night, three runs each in turn, showed no cost beyond their spread:

| | Before | After |
|---|---|---|
| Last snapshot everywhere, s | 4.8, 4.9, 6.6 | 5.0, 5.7, 5.7 |
| Last commit, s | 3.0, 3.1, 6.3 | 3.0, 3.1, 5.5 |
| Nodes' processor time, s | 76, 78, 89 | 75, 76, 81 |

S3 beside a crowd, and a spool on a spinning disk, were not timed.

## What it costs

- Beyond 128 MiB each way, a slow host's bytes are written once more, to the data folder. The page cache takes them unless they stay for half a minute.
- The spool uses at most a quarter of the folder's free space, and one caller half of that. Without room, a transfer keeps its place in the line as it did in 0.6. Small calls still pass.
- Nothing holds slow hosts back while the node itself is the limit: their uploads then wait in the spool. Each host has at most 50 MiB on its way.
