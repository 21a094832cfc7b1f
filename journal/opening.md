# Opening long files, zstd, and streams within containers

## The problem

[The packed fleet](packed-data.md) ranked three gaps: deflate that could be opened and was not, zstd, and deflate inside other formats.
All figures are from `meshvault-lab packings`, one run each, on six shared cores of a machine whose load was 90 to 290. **Trust the bytes.** Processor times are perhaps twice those of an idle machine, and wall times mean nothing.

## Long files

A gzip dump of 340 MB took 304 MB at 400 Mbit/s, where its plain form takes 16. One node opened all of it, and whatever waited 15 s went whole. Reading the code showed a second limit: 262,144 anchors for the terabyte in a dump of 400 GB leave a piece none, so it would have found no base at all.

| Option | |
|---|---|
| Few requests at a time for such a file | A trial took 14 MB. But one node still does all the work, and busy cores still meet the timer |
| No timer, and requests that wait | They fill the link's window, and after 5 s the link counts as stalled |
| The receiver polls | A hundred long polls for each snapshot, on the connection that carries the news. Not built |
| **The sender answers "preparing", and announces the body** | Chosen. Announcements exist for relays, and a lost one costs a second request |

Only reading a file from its beginning must happen on one node. That *survey* gives a route, with which any node opens a segment.
An index now keeps its anchors with its points. Where points are dropped, the 1,024 least hashes stay, so it is dense where sites are fetching and sparse elsewhere. A span is first sought where the one before it was found.

| The dump of 340 MB | MB | CPU s: sender, receiver |
|---|---|---|
| Before | 303.8 | 77, 24 |
| Surveys, and no timer | 17.3 | 117, 84 |
| Also segments of 3.5 MiB without useless bases, and always the strong coder. These three were not measured apart | 12.8 | 130, 98 |
| The plain dump; `zstd --patch-from` | 16.0; 11.7 | 10, 5 |

At these times 400 GB take 42 core-hours at the sender and 32 at each receiver, of 420. No such file was sent. A test stands in for one, with indexes that have room for about a third of its files' steps.

In the scheduler's simulation, a snapshot beside a file that takes 250 s to open needs 1.12 times its own bound, since each request holds the window for half a second. So a node that has a queue now answers at once.

Without a timer, nothing stopped a survey from reading 100 GB to reach one changed member of a zip. It may now read 256 MiB, and 32 bytes for each that is asked for. The price is that after the loss of the surveying node, a thirty-second of what had been read goes whole.

## zstd

[An earlier entry](lz4-and-zstd.md) gave up on modelling it. The real encoder needs no model, but it must be able to begin in the middle of a file. I fed it a stretch of a dump, and compared its blocks with the file's:

| Written by | Fed | Blocks that are equal |
|---|---|---|
| The program, 1.5.4 and 1.5.7, levels 1, 3 and 9 | Zeros, the end of the job before, and the job | All |
| `--single-thread -9` | From a multiple of the window plus one block | All, after one window |
| The same | From elsewhere | Nearly all, after one window |
| `--single-thread -3` | From any of three places | None in 24 MiB |

So the program's files are opened job by job, at any size. A frame from one thread, or from Go's library, is opened only from its beginning, for 80 MiB. Level 9 could go on, but its old version would need a decoder that can resume in a frame. That is not built.

| Means | |
|---|---|
| **The programs on the node's `PATH`** | Chosen. An administrator installs the hosts' versions, and each is named by a hash of what it writes |
| cgo | It ends the one static program, and gives one version |
| WebAssembly | We would have to build and keep each version, and the node's unit forbids writable code |
| A receiver that streams the whole file through one encoder | It would cover every encoder, but segments could no longer come in any order, from any site, to any node |

The recipe is an ordinary patch from the encoder's output to the real bytes. That one choice covers headers, checksums, the filler's blocks and a few blocks that differ.
A piece carries its job's beginning, and 256 KiB of the old file's history. By arithmetic that is over twice the change in a segment of 1 MiB, and a fifth of it in one of 14 MiB. So the receiver cuts these files at 14 MiB.

## Containers

| Packing | Before, MB | After | Plain | What it took |
|---|---|---|---|---|
| Dump, zstd 1.5.4; 1.5.7 | 31.9; 31.9 | 1.19; 1.18 | 1.45 | CPU 8.3 s and 4.6 s, where gzip takes 11 and 8.4 |
| Data files, tar.zst | 46.8 | 4.6 | 6.4 | CPU 11.8 and 6.6 |
| The same with `-9 --single-thread` | 38.0 | **28.1** | 6.4 | Only 80 MiB are opened |
| Logs, zstd | 3.0 | 1.61 | 1.60 | `x.zst` may derive from `x`, as `x.gz` may |
| Layers, zstd; by Go | 13.1 | **11.1; 10.9** | 1.85 | They need bases by content |
| A war | 5.6 | 0.28 | 0.17 | Content opened once more. Its jars alone also take 0.28. CPU 3.7 and 1.8 |
| qcow2; VMDK | 14.9; 13.3 | 5.9; 5.7 | 2.4 | Streams without headers, QEMU's window of 4 KiB, and holes. CPU 9 and 4.5 |

**A wrong guess:** that the images' remaining bytes were anchors which the old image has twice, and which were dropped for that. Keeping them gave about 3.4 MB offline, without the link's overhead. But most of that was one span whose old files lay beyond what the survey had read.
Reading all of an old version of up to 256 MiB took that span from 1.95 MB to 0.26.

## Fresh data

All of the above is seed 1. On seed 2:

| Packing | MB | Plain | Times |
|---|---|---|---|
| Dump: pigz; zstd 1.5.4; 1.5.7 | 1.19; 1.18; 1.18 | 1.45 | 0.8 |
| qcow2 | 2.19 | 2.25 to 2.34 | 1.0 |
| VMDK, two runs | 3.16 and 3.32 | The same | **1.35 and 1.5** |
| A war | 0.26 | 0.18 | **1.4** |
| Logs, zstd | 2.96, and then 1.61 | 1.58 | 1.9, and then 1.0 |

The logs showed what keeping repeated anchors had broken. A namesake's first step of 8 MiB had more common phrases than the true old version's of 256 KiB, and was chosen. Now only anchors in streaks vote, of equal beginnings. So that row is no longer fresh.
I did not find out why VMDK takes more than qcow2. [On other data](real-kinds.md#what-stops-the-rest) it takes no more than its plain disk.

Files without an old version are no longer opened. That had cost 46 s of processor time to save 4 MB of layers.

## Not done

- A stream within a stream is opened only in the piece in which it begins. A gzip file of 1.7 MB that a zip had deflated again took 1.4 MB. Points would have to carry the inner stream's window.
- qcow2 with zstd: each cluster is a frame, and would start the program once.
- klauspost's gzip has only an approximate model, as [before](deflate.md).
