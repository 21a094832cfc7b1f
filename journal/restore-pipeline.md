# The restore pipeline

## The problem

A restore must be quick for small files, where the cost is system calls, and across 250 ms, where it is round trips. It must stay
under 256 MB, and being killed must leave no file that looks whole and is not. All figures here come from 32 cores shared with
other work, at the load given, and are single runs unless several are shown.

## Batches in manifest order

The walk's order is the backup's, and so the order in the packs. A planner cuts it into batches of 2 MiB or 512 files, and each of
24 workers compares, fetches and writes one. Sorting all chunks by pack first would need the whole plan in memory and knowledge of
packs on the host.

70,465 files, 871 MiB, from six nodes on loopback, at a load of 115 to 370. The times show little but the order:

| | Wall, s | The client's CPU, s | Peak memory, MB |
|---|---|---|---|
| Meshvault | 9.6, 8.0, 7.6 | 18.1, 15.9, 13.8 | 223, 231, 251 |
| restic 0.14 | 19.0, 18.4, 15.0 | 22.0, 20.1, 18.2 | 204, 201, 208 |
| borg 1.2.4, zstd | 25.8, 20.5, 25.7 | 25.6, 20.2, 25.3 | 83, 84, 84 |

Meshvault's CPU leaves out the nodes'. 251 MB was too near the limit, so the command now gives the garbage collector a soft limit.
It was not measured again.

## How a file gets its name

Writing under the final name is quickest, but after a kill `--overwrite never` would keep the half-written file and report success.
In a profile, renaming was 18% of the client's CPU, much of it waiting for the folder's lock. 40,000 files of 1 kB from 24 threads,
at a load of about 80, in seconds of wall time on ext4 without a journal, then twice with one:

| | 16 files a folder | One folder |
|---|---|---|
| Final name at once | 0.43; 0.93, 1.40 | 1.63; 1.70, 1.86 |
| Temporary name, then rename | 0.66; 1.02, 1.10 | 3.44; 3.69, 3.59 |
| `O_TMPFILE`, then link | 0.61; 1.13, 10.74 | 1.34; 1.61, 1.61 |

`O_TMPFILE` makes the inode outside the folder's lock, and is 2.3 times quicker in a shared folder. Elsewhere it gains nothing and
had one unexplained run of 10 s. So it is used only after a folder's first 512 files, for new files of one chunk.

Patching an existing file in place would save space, but a missing chunk would then destroy the user's only copy, and a hard link
would carry the write out of the target. Matching stretches are copied into the new file instead.

## Across a long link

The walk needs a round trip per level. `Ahead` lets the site walk and send the first nodes in one reply. With 1 MiB of them, `ls`
of the Go toolchain still took 5.4 s, because the manifest is a little larger and the deep levels were the ones cut off. With 4 MiB
it took 2.8 s. Not pinning a snapshot to read one small file took `dump` from 2.2 s to 1.7 s.

**A wrong guess.** The first runs carried 570 MB for a file of 268 MB. That looked like the client repeating calls at a second node
when its pings queue behind data. A cure for that left 530 MB, and a log of every attempt showed no repeats. TCP's counters showed
accepted connections on the host's side: the benchmark had started a second site there, and was counting replication.
With that gone, the repeats proved real but small: 78.3 MB against 72.7 MB for the tree, and 289 MB against 279 MB for the file,
now that a node counts as stalled only if no bytes at all arrive from it.

A log of each request then showed where the tree's 8.3 s went: 2.5 s until the manifest had come over one new connection, 2.3 s for
24 more to open and start slowly, and 3.1 s at the link's rate. The connections are now opened as soon as the first has shown the site to
be distant, and the manifest comes in 24 parts over all of them (5c60a32). The same three stages took 1.8, 1.4 and 2.7 s: 6.2 s in all, and 6.7 and
7.1 s in later runs. That is still over twice the bytes' 2.9 s. What is left is round trips: three to connect and resolve, and slow start.

A second log of each request found three more things:

- `find` spent 6.6 of its 8.1 s on 20 requests in a row. The two snapshots were of one dataset, so the second was expected to resemble the first and was
  read a level at a time. Now a snapshot of other paths is fetched ahead, and so is any other once a round asks a distant site for 16 nodes.
  Fetching ahead always would send up to 4 MiB for each night of a long history.
- The early connections were opened with a ping, which kept each busy for a round trip just when the manifest was wanted. Now they are only dialled.
- 24 connections in slow start need about five round trips to fill the link. So each request to a distant site is cut in two.

| Connections | Restore the tree, s | `find`, s |
|---|---|---|
| Before | 7.1, 6.3 | 8.1, 8.2 |
| 24, without the ping | 6.3, 6.6 | 1.9, 1.9 |
| 48, which is kept (201c1af) | 5.9, 5.8 | 1.7, 1.9 |
| 72 | 5.9, 6.3 | 1.7, 1.7 |

The restore gained less than I expected, and is still twice the bytes' time: 0.75 s to connect and resolve, up to 1.2 s until the last part of the manifest
has come, about 0.6 s of slow start, and 0.25 s to end the pin. Not waiting for that last reply might leave the pin until its lease runs out. Starting on files
before the whole manifest is there has not been tried.

**The manifest's 1.2 s were not the network's.** Its 48 parts arrived 25 ms apart, and a log on the nodes showed why: a node admits two such requests at a
time, so sixteen parts never shared one walk and cost eight in a row. The walk is now kept. On four cores at a load of about 180, the last part came after 1.7 s instead of
2.5 and 3.1 s, and the restore took 7.0 and 6.8 s instead of 7.8 and 8.5 s. With fewer others on those cores it took 5.9 to 6.3 s, so **it is still twice the bytes' time**.

The same log showed the first 48 reads ending together, and the link idle for a round trip after them. Letting the first 24 batches grow by steps should have spread
them out. It gave 6.0 and 7.0 s against 6.0 and 6.3 s for the tree, and 14.9 and 17.7 s against 15.3 and 15.3 s for noise, and was not committed.

## Through a mount

Each file was fetched when it was opened, and the site cut it out of a block that holds hundreds. The Go toolchain, 15,000 files, on five
cores at a load of 80 to 120, in seconds:

| | `tar` | `rsync -a` | `cp -a` |
|---|---|---|---|
| Nothing ahead | 32.2 | | |
| Walk ahead in manifest order | 5.1 | 22.6 | 43.7 |
| Else the rest of the folder, with an account of its own | 5.3 | 12.3 | 16.3 |
| Each further walk needs twice the evidence (53ff5da) | | 6.2 | |

I expected one order to serve all readers. But `cp` goes by inode number, which here is a hash, and `rsync` takes a folder's files before its
folders. That looks like manifest order for eight files, so it started a walk in every folder, and walks were 41% of the mount's processor time.
Guesses are paid for from what the reader has opened, so that reading a few files still fetches only those.

That tree was too small to show the next fault. On 66,000 files `tar` took 101 and 103 s on a quiet machine. The kernel keeps every inode that it has been told of,
they and the cache outgrew the command's memory limit of 190 MB, and 70% of the mount's time went to collecting garbage. With no limit, on five busy cores:

| Cache, MiB; `GOGC` | `tar`, s | Peak, MB |
|---|---|---|
| 56; 50, which is kept | 25 | 321 |
| 48; 30 | 44 | 266 |

Neither meets the 256 MB of the other commands. So the mount now asks the kernel to forget, after every 8,192 new entries, all that came before those, and has the
other commands' limit again. Linux 6.18 has a message that drops only what is unused. Older kernels can only be told that a name is stale, which would
break `getcwd` below it, so there folders go from the bottom up and working folders are spared. That way was tested by forcing it on a new kernel, not on an old one.

That was enough for 300,000 files in folders of 100, and I took it as done. Two other shapes showed otherwise. A heap profile of one put 158 MB in the walks that fetch ahead:
a round decodes 1,024 nodes, or 80,000 entries, although the next round looks at only 11,000. Nodes beyond that now stay encoded until they are due (fe22bed),
for no more requests in a test of 100,000 files. `tar` on five busy cores, with the last two shapes running four at once; the older kernels' way is in brackets:

| | At first | Forgetting | And decoding late |
|---|---|---|---|
| 71,000 real files | 27, 28 s; 314, 331 MB | 21 s; 209 MB | 22, 28 s; 214 MB |
| 300,000 in folders of 100 | | 34 (33) s; 212 (213) MB | 37 s; 212 MB |
| 300,000 in one folder | | over 100 s; 241 (242) MB | 88 (86) s; 215 (213) MB |
| 150,000 folders of one file | | over 100 s; 250 (311) MB | 71 (72) s; 212 (210) MB |

The peak is mostly the collector's allowance. Four snapshots read at once reached 236 MB, and the mount then used nearly two cores.

**It did not get clearly faster.** A small file cost three messages from the kernel: open, read and release. Single runs on the real files:

| | `tar`, s | The mount's processor time, s |
|---|---|---|
| Open, read, release | 24, 30 | 18.1, 18.9 |
| No open or release, which would also make an omitted file read as empty | 29 | 17.0 |
| Content handed over during the open, which is kept | 21, 22, 28, 28 | 16.8 to 19.9 |
| The same with a cache of 72 MiB, in case chunks were dropped before they were read | 23, 30 | 18.5, 18.7 |

The differences are within the noise. In one run of 24 s, reads waited about 5 s for chunks and `tar` itself computed for 6 s. The rest is presumably
the two processes waking each other. In one large folder each file also costs a lookup that decodes its node again.

**Counting the kernel's messages did help.** The row without open and release had only swapped one trip for another, since each file still cost a read. Now there is no
open, and a read hands the kernel the files that follow, as many as the reader has taken without leaving one out. A reader of every tenth file gets none. An omitted file shows a size of
one byte, so that reading it fails. That halved the trips but gained only a quarter, and the nodes still used 19 to 25 s of processor time where `dump` costs them 5 s.
A count of requests by caller found 5,500 for chunks that had been fetched already: in one list of recent use, what had been read pushed out what was waiting.
`tar` of 66,540 files, 882 MiB, from three nodes, on four cores at a load of 160 to 350:

| | `tar`, s | Times that `tar` waited | The mount's processor time, s | Requests that a reader waited for |
|---|---|---|---|---|
| Before (dc52415) | 31.5, 29.7 | 108,000 | 26 | |
| No open, and files handed over (212a14f) | 22.5, 23.2, 18.8 | 57,000 | 15 to 17 | 5,500 |
| File data leaves in the order it came, and nodes have a share | 12.2 | 57,000 | 11 | 3,100 |
| Three shares, and larger requests (0cc783d) | 11.8, 13.2, 12.2 | 57,000 | 12 to 13 | 400 |

Of the trips that are left, 17,000 open and list folders and 20,000 belong to one folder of 17,900 files, whose entries the kernel is not allowed to remember.
Keeping the last leaf for such lookups took 300,000 files in one folder from 92 to 42 s of processor time.

All readers now share one allowance for fetching ahead, at most 16 walks run, and each holds an eighth as much of the manifest. Sixteen snapshots of 195 MiB
read at once had not finished after 90 s; they now take 16 s and 209 MB.

## Memory that grew with the snapshot

A restore kept the whole entry of each file whose other names were yet to come. A dry run of 800,000 files beside their copy by `cp -al` took 45 s and 564 MB.
A smaller record would only have moved the limit, so beyond 50,000 the table goes to a temporary file: 18 s and 210 MB (5948cfe). `--delete` kept each name of the
folder that it was in. With a hash in its place, two million names take 33 s and 214 MB instead of 50 s and 238 MB.

## Chunks that are stored as patches

A file of 357 MiB with an edit every 20 KB was read from the site that has it whole and from one that has [patches](patches.md). Both have three nodes, on four busy cores:

| | Time, s | The nodes' processor time, s | Sent, MiB |
|---|---|---|---|
| Whole | 0.5 to 0.7 | 0.6 to 0.9 | 127 |
| Patches | 1.5 to 1.9 | 3.2 to 4.0 | About the same |
| With pooled buffers | 1.4 to 1.7 | 3.2 to 3.7 | About the same |
| Sent uncompressed | 1.0, 1.0 | 1.8, 2.0 | 357 |

Neither change was committed. The first is within the noise. The second wins on loopback, but its bytes alone need 3 s at 1 Gbit/s. Sending the patch with its bases
would cost the node nothing, but a base may be another host's data. **So the gap stays**, wherever the nodes' processors are the limit and not the link.

## Many writers at one lock

A million files into one folder took 30.8 s on 32 quiet cores, with 322 s in the kernel (56204b8). Alone, a file costs about 40 µs there, so most of that was presumably
spinning. 150,000 files on five busy cores took 7.1 s from one thread, 4.6 s from four and 4.1 s from 24; linking by descriptor instead of through
`/proc` made that 6.1, 3.8 and 3.4 s, and a mutex around the link 5.7 s. So six workers at a time now fill a folder, and link by descriptor (53ff5da).
On 32 cores that gave 25.4 s, with 117 s in the kernel.

What is left is mostly ext4's own. In a profile, a quarter of the restore's time is spent holding the folder's lock, to look the name up and to add it. A C program
with one thread needed 24 s of processor time for a million `linkat` calls alone, on the busy machine, and no two can overlap. Linking in bursts from one worker might
save the spinning, but not that, and was not built.

One large file has the same trouble: a restore of 2 GB spent 17 s in the kernel on 32 cores. Its workers now take turns to write. On five cores that cut the
kernel's time from 2.4 to 2.5 s to 1.5 to 1.7 s in three runs each, and left the wall time at 2.2 s.
