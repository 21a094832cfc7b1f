# Restores from many spindles, and what they cost a site

## The problem

One large file came from twelve cold spindles at 560 MB/s, with the busiest disk 45% busy. A gigabyte cost the site 3.5 s of processor time, where the floor is about 0.8 s.
All figures here are from [`test/restore-speed`](../docs/dev/lab.md#restores), which compares every restore with its source.

## The roofline

A pack of 16 MiB on twelve nodes has shards of 2 MiB. Reading one takes 8 ms for the seek and 10.5 ms for the bytes, so twelve spindles that never rest give 1,360 MB/s, or 57% of their sequential rate.
They give more only if neighbouring shards wait in a disk's queue together, and are read at once: up to 1,740 MB/s in the lab's operations of 4 MiB.

A host holds 48 MiB, which is 24 shards on twelve disks, and it also holds them while it hashes and writes. So some disks have nothing to do, and few have two reads to join.

On the site, each byte crossed two connections: from the disk's node to the node that the host had asked, and on to the host. That is four passes of AES and three through the kernel.
Each request of 2 MiB also asked nearly every node's index.

## What was built

- **The lead.** The host names the chunks of the next batches, and the site reads one byte of each of their shards, which brings the shard into its node's memory.
  [An earlier version](cold-reads.md) always ran 256 MiB ahead. A hundred such restores would ask for 25 GB where a site has 3 GB.
  The lead is now what the restore fetched in the last 300 ms, so the sum over all hosts follows the site's own rate. A restore that finds its files in the target has none.
- **Holders.** The reply says which node has each chunk, and that node is told the chunk's place. A read there needs no lookup and one connection. Any other node can still serve it.
  A host's own credential gets no holders, since a chunk that lies apart from its neighbours was at the site before. Administrators and restorers get them.
- **Whole blocks of small files.** A backup's worker took 64 files, too few for a block, so its files were mixed with other folders'. The site then expanded each block about three times.
  A worker now takes 128, and a restore ends a batch at a folder once it is half full. Older snapshots keep their mixed blocks.
- A block that was expanded to find small chunks is not expanded and hashed again, and a large file starts to reach the host's disk while it is written. Neither was measured:
  the first needs a limit of 25,000 descriptors or more to occur, and the large files went to tmpfs.

## Results

Three alternating runs of each build on a separate machine of 32 cores, with an administrator's credential. **Only the second pair had that machine to itself.**
The others' processors waited for 206 to 849 s, except in the first run before the change, whose cold restore outlasted the limit of 45 s for the whole case. That is not explained.

| | Before | After |
|---|---|---|
| 4 GB of noise from twelve cold spindles, MB/s | Cut off; **869**; cut off | 362; **1,196**; 484 |
| Its reads of the spindles | –; **2,128**; – | 2,181; **1,547**; 2,158 |
| The nodes' seconds for a gigabyte of it | –; **7.2**; – | 8.2; **6.4**; 15.1 |
| The same for 3 GB of half text, from six nodes in memory | 3.7; **3.6**; cut off | 3.3; **3.0**; 6.9 |
| 200,000 files of 2 kB into tmpfs, s | 1.58; **1.62**; 6.31 | 1.66; **1.51**; 4.02 |
| The nodes' seconds for a gigabyte of those | 24.8; **23.8**; 55.4 | 16.6; **15.5**; 36.0 |

So the large file passed 1,100 MB/s in one run, in which the disks joined over a quarter of their reads. Where processors are the limit the lead gains nothing:
638 against 644 MB/s on twelve cores at a load of 140. Without holders, the third run gave 486 MB/s for 17.0 s a gigabyte.
Ending batches at folders gained nothing by itself (23 to 26 s a gigabyte against 22 to 23, with batches a third full), since the blocks were still mixed.

**Several short restores at once got worse.** Four hosts restored 240 MB each from twelve cold spindles, on twelve cores at a load of 300 to 650:

| | Before | After |
|---|---|---|
| After 30 nights, s | 2.5, 2.1, 2.5 | 2.9, 2.1, 3.3 |
| The nodes' seconds for a gigabyte | 9.3, 10.7, 9.6 | 10.7, 11.5, 12.9 |
| Reads of the spindles | 545, 542, 558 | 548, 540, 555 |
| After 60 nights, s | 7.6 | 12.8 |
| Reads of the spindles | 2,262 | 2,101 |

The further connections to holders may be the cause, but that was not profiled. The reads alone would allow 50 to 52% of the sequential rate after 30 nights, and 20% after 60.
The second store was filled at the higher load, so smaller packs may explain that as well as age does.

On the same busy cores, 100,000 small files took 3.9 s, and 10.9 s with restic 0.18. That is one run, and far from the target of twelve times.

## Wrong guesses

**I expected holders to halve the site's processor time.** They save a tenth to a sixth. A batch is now cut into a request for each holder, and Raft's heartbeats cost the same.
Between the disk and the socket a byte is still copied up to six times, which was a fifth of a cold restore's profile.

**Small files were not waiting for the site.** A third less work there left their time as it was. Two thirds of the host's time is in the kernel, and giving a file its name is 43%.
`O_TMPFILE` for every small file took 400,000 files on ext4 from 8.6 to 7.3 s and the host's processor time from 50 to 35 s, in one run.
That is the switch `allUnnamed`. It stays off because of XFS: on four busy cores, 100,000 files took 5.7 and 5.3 s there against 4.0 and 4.6, while ext4 went from 4.9 and 4.3 s to 4.1 and 3.7.
[The file system's own floor](durable-restores.md#a-restores-wait-follows-its-own-size) was 2.5 s on ext4, so on those cores no program could be twelve times as fast as restic.

## Small files again

A profile of 200,000 files into tmpfs put 32% of the host's time into giving files their names: the rename, and the checks that no other restore has taken the temporary name.
So the switch `allUnnamed` is gone. On ext4 and tmpfs every new file of one chunk now begins without a name, once the restore is large enough to end with a flush. XFS keeps the rename.
The content is still on the disk before the name is. Naming fell to 17% of the profile.

The walk also runs ahead of the planner, by about 25,000 files. Before, the queue covered 8,000, and by my estimate the workers ran dry during each round of the manifest.

| Two alternating runs, on ten cores at a load that rose past 300 | Before | After |
|---|---|---|
| The host's processor time, s | 11.6, 11.7 | 9.0, 10.6 |
| Wall time, s | 15.2, 10.2 | 13.1, 10.5 |
| Peak memory, MB | 222, 226 | 233, 231 |

**That is far from twice the speed.** The wall times show only the load, so the gain of walking ahead is unmeasured, and neither restic nor 500,000 files were timed.
What remains is spread thin: making the file 15%, expanding and hashing 16%, writing 8%, metadata 7%, the walk 5%, and Go's `os.File` 5%.

## The floor of small files

These are 500,000 files of 2 kB into tmpfs, on three cores that the host shared with three nodes and with other tests.

| | Wall time, s | The host's processor time, s | The nodes' |
|---|---|---|---|
| A C program that only makes, writes and dates the files, in two runs | 1.3, 1.5 | 3.4, 4.2 | |
| It makes them without a name and links them, with a restore's system calls | 1.8, 2.5 | 4.7, 7.2 | |
| Release 0.5, in one run | 8.4 | 15.2 | 7.5 |
| Now, in the next run | 8.9 | 14.7 | 9.6 |

**So on few cores a restore is no faster than in release 0.5, and twice that speed is missed.** It would have to take 11 s of processor time in all. The host's system calls take 6.6 s, which is about their floor, and expanding and hashing take 2.1 s.
That leaves 2.6 s for what now takes 15: all of the site's work, the manifest, TLS and Go's runtime. No single part of that is large. The largest is at the site, which spends 27% of its time on expanding blocks of which a request wants only a part, and on hashing their chunks.
With many cores no restore can be quicker than its walk, which takes 0.9 s on one thread.

Unnamed files were opened with `O_NONBLOCK`, so Go offered each to its poller. That was 2% of the host's profile, and is gone. Three alternating runs did not show it: 12.2, 15.7 and 14.6 s of the host's processor time before, and 13.2, 15.0 and 14.1 after.

## What is left

- The site's time for a gigabyte is 3.0 s or more, and the target is 1.8 s. Ingest was only profiled: system calls take 36%, AES 15%, checking the upload 17% and copies 8%.
- Many hosts at once can get at most 57% of the spindles' rate, less what their scattered edits cost, because neighbouring shards then belong to different hosts. Packs of 32 MiB would allow 72%.
- Every read first asks the leader whether its node is up to date, so that a revoked credential is refused at once. Raft takes a tenth of a warm restore's profile, and its messages more. I left that promise as it is.
- [An old store](aged-restores.md) has a file of its own.
