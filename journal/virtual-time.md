# Tests of Raft run on virtual time, and CI's steps run side by side

## The problem

CI took up to 33 minutes, and tests that failed by chance had cost whole days. The harnesses ran real Raft on real sockets and the real clock, so a busy machine caused elections and time-outs.
Tests had grown retries and excuses for that. They also mostly waited, and CI ran two packages at a time, and its steps one after another.

## Virtual time

`testing/synctest` moves a test's clock only when all its goroutines wait, and a wait for a socket does not count. So the harnesses now have a network in memory. A client takes its dialler from its options or from its node's `Mux`.

These are from two cores of a shared machine of 32, whose load average was 80 to 300. "Before" is c806e23a. The product changed between the two, and a few tests came and went.

| Package | Before: wall, CPU (s) | After | Copies at once | Before: wall (s), tests failed | After |
|---|---|---|---|---|---|
| `site/consensus` | 116, 36 | 39, 31 | 16 | 257, **14 of 1,280** | 252, 0 of 1,280 |
| `mesh/gossip` | 20, 3 | 3, 4 | 16 | 38, 0 of 224 | 21, 0 of 208 |
| `mesh/replicate` | 167, 54 | 29, 39 | 6 | 267, 0 of 438 | 144, 0 of 438 |
| `snapshots/collect` | 108, 42 | 19, 31 | 6 | 181, 0 of 468 | 126, 0 of 468 |

All 14 failures were `TestEveryNodeOfALargeSiteLearnsOfADeathAndAReturn`. Virtual time removes the waiting and little of the work. Most of what is left in `consensus` is its tests of random faults, whose writers run for many virtual seconds.
Eight copies each of `store`, `repair`, `roster`, `gate`, `expiry`, `status`, `usage`, `front` and `ingest` had no failure in 1,360 tests. Those were not measured before. The tests of `index` start no Raft group.

Two tests of `consensus` became stricter. They had up to five and ten rounds to find one in which a busy machine had not deposed the leader, and now have one.

### Options

| Option | Outcome |
|---|---|
| The simulation's network and patched runtime | Not tried. It runs one goroutine at a time and needs its own build, so plain `go test` would not work. |
| `net.Pipe`, or a bounded buffer | Not tried. `rpc` and TLS hold a mutex while they write, and a wait for a mutex stops the clock. |
| No latency | Not tried. A loop of calls would never let time pass. |
| **Writes that never wait, and 0.2 ms of latency** | Chosen. It can't show back-pressure, which the tests of `rpc` and of real processes still meet on sockets. |

### What went wrong

- **Mutexes.** Five tests of `consensus` hung, because the tests themselves held a mutex while time had to pass. We had expected hung disks to need the simulation, but a channel in the test was enough.
  Such a hang can also come by chance, when a second goroutine happens to want the mutex. So a throwaway patch of the runtime listed every mutex that a goroutine held while it waited.
  Four in the product are held while time passes. That of `usage` is contended, and is now a channel. No test contends for those of `replicate`'s `hurry` and `elsewhere.Nodes`.
  A write to a hung disk holds its volume's, so the tests of `store` that hang a disk stay on the real clock.
- **Deadlines.** A loop in `expiry` napped until its deadline and ended only after it. Virtual time stands at exactly the deadline, so it spun. `gossip` had the same loop. On a real clock both were harmless.
- **A reader that never rests** keeps the clock still, so `TestReadsFollowChunksThatAreMoving` stays on the real one. So do one property test of `store`, and the tests of `retention`, `report` and `console`, where some code makes its own clients.
- **The race detector crashed** in two packages of the first whole run, with "ThreadSanitizer: CHECK failed". Go 1.26 gives all timers of a virtual clock one context in the detector, and two threads can fire timers at once
  ([Go issue 78156](https://go.dev/issue/78156)). Sixteen goroutines that loop on `time.After(0)` crash it three times in three. On one thread they pass, so `test/virtual` sets that under `-race`.
  The cost: `consensus`, `collect` and `replicate` then took 334, 372 and 518 s, so CI splits each over three processes. Code that sizes its workers by `GOMAXPROCS` also has fewer to race.
- **A wrong guess:** that the zstd coders, which all tests of a process share, would carry channels from one clock to another. The library's present version has none in the calls that we use.

## CI

The steps run side by side, and those that only compute run under `nice`. Tests of real processes queue for slots, one for each node, in a file that all test binaries share. What the queue and `nice` gain by themselves was not measured.

Both runs began in a fresh clone with an empty build cache and no linter. Debian's packages and most Go modules were there. Other work kept the 32 cores busy throughout, so the times are too long by an unknown amount.

| Seconds | First run, load average 100 to 270 | Second, 200 to 620 |
|---|---|---|
| Installing and compiling | 49 | 46 |
| `tests` | 339 | 392 |
| `races` | 590, with the two crashes | 837 for the slowest of four |
| `upgrades` | 674, one release after another | 486, side by side |
| `simulation` | 400 | 616 |
| `package` | 472 | 478 |
| `lint-go` | 304 | 453 |
| **All** | **724** | **885** |
| Processor time of all, divided by 32 | 239 | 281 |

In the second run, the race steps took over seven minutes to begin their tests. Pebble then compiled a zstd in C, on one core, which the product does not use. A build tag now leaves it out. No whole run has measured that.

The two runs found:

- The check of the package backed up the machine's own `/etc`, `/home`, `/root` and `/var`, because paths on the command line add to those of the packaged configuration. That was 23 GiB and 150 s.
- The sample stores have fixed addresses, and their lock was a file in `TMPDIR`. Two checkouts with different ones collided. The lock is now an abstract socket.
- `long-lists` counted all that a dry run would expire, in a mesh that it shares with other scripts. It now counts its own host's.
- The step for the known issues could not fail. It now demands `WRONG` of every script. The script of [the full site](bugs/full-site-refuses-while-shards-move.md) had shown its bug in 2 runs of 8.
  Since it watches `status` throughout the moves, it has shown it in 9 of 9, as have the four of `core` and `record`. Six of those runs had ten scripts on two cores.
