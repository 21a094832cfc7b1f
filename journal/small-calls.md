# Small calls cost more than their work

## The problem

In a night of incompressible data, hashing, AES and coding were under a tenth of the nodes' processor time. `perf` showed where the rest went:
a fifth in the Go scheduler parking and waking threads, 13% in the runtime's monitor thread, and about 7% in net/http's server outside any handler. A node mostly waits, so
nearly every call finds all threads asleep, and each goroutine that the call touches wakes one. net/http's server starts a second goroutine for each
request, only to notice a caller that hangs up.

## Options

`go test ./internal/rpc -run - -bench CPU` gives the processor time of both ends together. These are two runs each on a virtual machine of 8 shared cores. The second was
disturbed by other guests. "Spaced" calls are 2 ms apart, and include the cost of that sleep.

| µs a call | Small | Small, spaced | 4 MiB |
|---|---|---|---|
| net/http's client and server | 264, 250 | 794, 926 | 6,611, 6,679 |
| A client of our own, and net/http's server (ab4c962) | 196, 193 | 579, 802 | 5,302, 9,035 |
| Frames | 46, 52 | 427, 876 | 5,157, 7,408 |
| **Frames, and socket calls that bypass the scheduler** (d927548) | 39, 42 | 342, 563 | 5,046, 7,066 |
| HTTP/2, as between sites | 378, 480 | 938, 1,653 | 11,284, 12,820 |

The first row is ab4c962 with an `http.Transport` in place of its pool. It is the library call that should have won, and it costs six times as much as the frames. So the hand-written HTTP
client went, but for less and not for net/http: a header of six bytes, one call at a time on a connection, and one goroutine at each end.
An [earlier estimate](night-cpu.md) put the gain of this at 4%. It counted the parsing, and not the wake-ups, which a profile books to the scheduler.

An ordinary system call wakes the runtime's monitor thread, which then polls every 20 µs until all is quiet again. A read or write on a socket never blocks, so it can be a
raw call. The monitor fell from 13% of a night to 5%. Two pairs of nights (`incompressible --scale 0.4 --rate 0.4`) took 50 and 58 s of the nodes' time with that, and 61 and 59 s without.

## Heartbeats

Without the second goroutine, a node has to learn in another way that its caller has gone. It writes a heartbeat, and the write fails. That turned out to be the better half of the change.
A host used to ping a node on a further connection to tell slow from dead, and on a slow line the pings waited behind its own data. Heartbeats come down the empty direction
of the line, on the call's own connection. The price is that a handler learns of a cancellation up to three seconds late.

## What is left

Bulk costs about 1.2 s a gigabyte at both ends together on those machines. In the night's profile a third of that is AES, nearly half the kernel, and the rest three copies that crypto/tls
requires, so only fewer hops will lower it. HTTP/2 costs twice as much for each byte. Multiplexing frames between sites would save at most 4% of a night's processor time, and would need flow
control of our own. It was [built later](wire.md#frames-between-sites), and needed none.
