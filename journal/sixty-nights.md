# Sixty nights

## The problem

On an idle machine, a night of c806e23a took 2.7 times as long as one of 81cd221 on hosts that barely change. The lab reported a fifth more.
It timed one night after one seeding, on hosts of which half is new each night. A cost that follows the snapshot's size or its history hides there behind the cost of the new bytes.

So the lab got the `estate` fleet, with Halvard's ratios, and a day with a policy and a collection after each night. A test holds the fleet to those ratios: 9.3% is unique, and 0.38% is new each night.

## What it shows

`estate` at scale 0.25 has 32 hosts with 2.5 GB, and 8.6 MB of new chunks a night. These runs had four sites of three nodes, `--keep-last 7` and cold spindles.
They shared a machine with a load of 200 to 500, so **trust the counts first, then CPU, and the seconds hardly at all.** Each is one run, and every sampled restore equalled its source.
"Now" is 6760513d, whose commit no longer judges a snapshot or reads it back.

| Mean of a night | Nights | Spindle reads, MB | Nodes' CPU, s | WAN, MB | Seconds | The day's CPU, s | Stored over live |
|---|---|---|---|---|---|---|---|
| 81cd221 | 1–10 | 201 | 3.7 | 15.7 | 3.2 | 7.3 | 1.02 |
| | 21–30 | 404 | 4.8 | 14.6 | 4.8 | 21.6 | 1.05 |
| c806e23a | 1–10 | **5,408** | 20.1 | 17.0 | 13.6 | 8.0 | 1.02 |
| | 11–20 | **8,520** | 31.4 | 16.4 | 22.9 | 8.9 | 1.02 |
| | 21–30 | **10,961** | 42.9 | 16.9 | 40.0 | 14.8 | 1.03 |
| Now | 1–10 | 414 | 6.6 | 17.0 | 10.2 | 5.9 | 1.01 |
| | 11–20 | 427 | 6.1 | 16.4 | 8.0 | 9.2 | 1.02 |
| | 21–30 | 413 | 4.7 | 14.9 | 2.8 | 10.0 | 1.02 |
| | 51–60 | 451 | 5.1 | 14.7 | 2.7 | 17.1 | 1.02 |

I stopped 81cd221 after 38 nights and c806e23a after 33. The latter read twice the whole fleet each night at first, and its cost had doubled by the thirtieth.

Now nights 51–60 take 1.06 times the spindle reads and 0.83 times the CPU of nights 11–20, but the load fell during that run. In another, under a rising load, they took 1.55 and 1.30 times.
So even the reads follow the load, probably because nodes repeat slow reads elsewhere. Only an idle machine can show whether the night is flat.

Short runs with six nodes a site and the hosts on a disk agree. These are means of nights 7 to 9, or 7 and 8 for 81cd221:

| | Spindle reads, MB | Nodes' CPU, s | Hosts' CPU, s | Seconds |
|---|---|---|---|---|
| 81cd221 | 127 | 4.6 | 2.3 | 2.1 |
| c806e23a | 3,544 | 20.0 | 2.7 | 5.5 |
| 9020db1d | 92 | 4.7 | 2.8 | 1.1 |

`mixed` at scale 0.3, without spindles, shows far less, since a third to a half of it is new each night:

| Nodes' CPU, s | Night 1 | 2 | 3 | 4 |
|---|---|---|---|---|
| 81cd221 | 42 | 42 | 34 | 23 |
| c806e23a | 108, on a starved machine | 43 | 43 | 60 |
| Now | 49 | 31 | 39 | 37 |

## What still costs more than the change

| Cost | Nights 11–20 | 51–60 | Cause |
|---|---|---|---|
| Collection's copying, for 35 MB of new chunks at four sites | 139 MB | 415 MB | An idle site copies up to 256 MiB to remove any garbage (`cheapCopy`), and more packs have some as the store ages. A large store would meet the rule of 4% instead, which this run cannot show |
| The index's answers, in ten nights' profiles | 2.1 s | 10.9 s | Probably the lookups of that copying |
| Purging the index | 1.6 s | 5.1 s | The packs that it drops |
| Marking | 6.8 s | 9.4 s | It grew as the live data did, by a third |
| A night's reads | 427 MB | 451 MB | Twelve times the new chunks, whatever the age. Probably the bases of deltas |

`TestWorkFollowsTheChange` edits a small and a large file, on nodes with empty caches. With thirty times the files, bytes or snapshots, no count of the host, the commit or the receiving site more than doubled.
The detector asks for 44 to 50 manifest nodes in all cases. But it reads 780 to 960 KB for them with thirty times the files, up from 45, and makes 10 calls with thirty times the snapshots, up from 2.
`trees.content` walks the start of the unchanged tree, and those nodes lie in more blocks. That was [mended later](exact-reads.md), and the test now asserts every count.
It fails if the host rereads, or if the commit, the detector or the receiver walks the whole tree: the commit's 16 lookups then become 25,120. It cannot see a node's reads of its own catalog, or the host's `stat` calls.

## Choices and wrong guesses

| Question | Tried | Result |
|---|---|---|
| What is live? | **The lab cuts and compresses the hosts' files itself** | It agrees with a freshly collected site to 1%, and serves the other tools too. At scale 0.01 restic holds 4.0 times that, and borg 8.4 |
| How is a large spindle cold? | Its usual flash, a twentieth | That holds the whole fleet |
| | A sparse file of fixed size takes most of the flash | Sized from the disk and not its file system, it left no flash at all. Sized rightly, the Raft log had used the rest by night 30, and a night's spindle writes rose from 15 to 600. I corrected it by hand in the second run above |
| | **The file is resized each night** | Writes stay at about 50 a night |
| Where do deleted volumes go? | Nowhere | Three runs took 34 GB of memory after ten nights. With `discard` they took 25 after thirty |
| When does collection run? | **After each night, unless `--during gc`** | The night's and the day's work can be told apart. A site's own schedule waits five minutes, which is thirty such nights |
| Which clock does the counting test use? | A virtual one | It hangs, since a host's uploader waits while it holds a mutex |
| | **The real one, and the least of three counts** | A busy machine adds calls, and removes none |
| Where are the hosts? | On tmpfs, as in all runs above | Since c806e23a a host there reads every file each night, so the hosts' CPU was 8 s against 2.4 for 81cd221. I noticed late. The seconds above include that, and the manual now puts hosts on a disk |

## What such a run leaves out

It has the history of sixty nights, but the age of some minutes:

- The trash lasts one second, so each day frees what expired the day before.
- The [floor](../docs/retention.md#the-floor) goes by real time, so it adds only each job's first snapshot. After sixty real nights it would keep about five more. The run therefore stands for a policy that keeps what you name and one old snapshot.
- No scrub or test restore falls due, and the index gets no quiet day in which to merge.
- An idle site copies up to 256 MiB to remove even a little garbage. In so small a store, that is most of a day's work.
- Nodes keep running, and their memory holds all manifests of so small a store. A large site would read those from flash.

`TestWorkFollowsTheChange` covers cold nodes, without a clock. It counts the reads, index lookups and calls for one small change, and fails if they grow with a job's files, bytes or history.
