# Restores that survive a power cut

## The problem

A restore wrote each file under a temporary name, renamed it, and synced nothing. A model that wrote none of the code restored 200 files over
older ones on XFS and cut the power after exit 0. All 200 were neither version: the renames were in the journal and the content was not. ext4 hid
this, because it writes a file out when that is renamed over another.

## Options

| | After exit 0 | A cut during the restore |
|---|---|---|
| One `syncfs` at the end | Safe | Loses both versions, as before. Not built |
| `fsync` each file, then rename it | Safe | Safe |
| Complete a batch, share one `syncfs` with the other waiting workers, then rename | Safe | Safe |

Seconds for a restore from three local nodes into a new file system on a loop device. The programs took turns, on eight cores of a shared and busy machine.

| | Before | Before, with `sync` after it | `fsync` each | Shared `syncfs` |
|---|---|---|---|---|
| 200,000 files of 1 kB, ext4 | 3.1, 3.3, 4.7 | 6.8, 7.5, 9.1 | 45.7, 40.3, 34.8 | 4.9, 6.2, 5.6 |
| The same on XFS | 12.3, 11.6, 13.9 | 16.4, 15.9, 22.0 | over 60, 44.8, over 60 | 27.4, 6.7, 9.9 |
| 400 files of 1 MiB, ext4 | 0.4, 0.3, 0.6 | 0.6, 0.5, 0.9 | 0.5, 0.5, 0.9 | 0.5, 0.6, 0.8 |
| The same on XFS | 0.7, 0.4, 0.3 | 0.9, 0.8, 0.6 | 0.5, 0.4, 0.5 | 0.8, 0.5, 0.6 |

Tests ran on the same cores during the XFS runs, so those say little, and the 27.4 s are not explained. Peak memory stayed under 222 MB for all.
Twice as many workers run, but only 24 hold data, so fetching goes on during a flush.

**A wrong guess.** I took the shared flush for the better one everywhere. But `syncfs` waits for other programs' writes too. With `dd` rewriting
a gigabyte beside the restore, on ext4:

| | Before, with `sync` after it | Shared `syncfs` | And `fsync` in batches of up to 8 files |
|---|---|---|---|
| 400 files of 1 MiB | 2.9, 1.8, 1.6 | 9.0, 8.7, 10.2 | 4.7, 2.8, 2.6, in a later run |
| 50,000 files of 1 kB | 5.2, 5.0, 6.1 | 10.9, 11.7, 15.4 | Does not apply |

So both are kept. **Small files beside a heavy writer still take over twice as long** as before with `sync`.

`fsync` is also used wherever `syncfs` is not known to reach the disk: FUSE, network file systems, ZFS, macOS and Windows. Their cost was not measured, and the code for macOS and Windows has only been compiled.

## A few files need no flush

At first every restore ended with a `syncfs`. On an ext4 with many other writers, restores of 5 kB then took up to 46 s. In three turns beside 600 MB of another
program's unwritten data, a restore of one file took 21.7, 0.38 and 0.23 s, against 0.06, 0.15 and 0.11 s for c806e23a.

Now the first 16 folders are synced by themselves, and the last flush runs only if something is left that no sync covered: more folders, a link, a special file, flags, the metadata
of a file that was there, or `--delete`. Such restores, and those of over eight small files, still wait for other writers. The power cut in the test is on XFS only.
Three more turns then took 0.34, 1.31 and 0.52 s, against 0.25, 0.57 and 0.08 s. The disk was calmer, so they show no gain: the test counts the flushes instead.

## A restore's wait follows its own size

That was not enough. Beside other programs' heavy writing, restores of a few kilobytes took over two minutes and failed six tests. A symlink, a ninth file or a seventeenth folder still cost a `syncfs`, which is the likely cause.
One such call is bounded only by how much unwritten data the kernel allows, and a large restore made a hundred for each 100,000 files.

The first table blamed `fsync`, but its cost there was mostly waiting in turn. A batch now starts the writing of all its files, and then syncs up to 128 at once, so that they share commits of the journal.
Seconds for 100,000 files of 2 kB, from a C program with 48 threads on four busy cores, into a new file system on a loop device in memory. Each is one run:

| | ext4 | XFS | tmpfs |
|---|---|---|---|
| The floor: final names at once, and then one `syncfs` | 2.22 + 0.32 | 2.38 + 1.77 | 0.55 |
| Temporary names, renamed at once, and then one `syncfs` | 2.50 + 0.07 | 3.29 + 2.16 | |
| Temporary names, and a shared `syncfs` before the renames | 3.62 | 4.38 | 0.79 |
| No names, and a shared `syncfs` before the links | 3.64 | 5.54 | 0.63 |
| No names, writing started for a batch, and then `fsync` for each | 5.45 | 5.73 | |

So surviving a cut costs up to 43% over the floor, and the very last flush under 0.02 s. Syncing each file costs half again, and nearly twice the processor time.
On a shared and busy disk, 20,000 files took 2.9 and 2.0 s with `syncfs`, and 9.5 and 1.4 s with `fsync`. So both stay:

- The first 5,000 entries are synced one by one, and a restore of no more never calls `syncfs`. That includes links, `--delete` and files that were there. The exceptions are chattr's flags, new metadata on an old symlink or special file, and a file that its owner can't open.
- After a flush of over a second, files are synced one by one for eight times as long. Other programs can then cost a large restore two flushes and a ninth of its time.

**A failure.** With each batch's syncs in turn, one test of a power cut took 192 s on that busy disk. With 128 at once it took 3 s, at a lower load.

FUSE, network file systems, ZFS and macOS still end with one flush.

## Symlinks without a journal

A symlink or special file can't be opened, and so can't be synced. On ext4 without a journal its folder's sync writes only its name. Of 200 symlinks and 50 FIFOs, a power cut left 4 and none.

| Option | Why not, or why |
|---|---|
| `syncfs` | Built, and undone. Beside other writers, small restores in `TestShortDrill` took 82 s and over 8 minutes |
| chattr's `S` or `D` on the folder | By the kernel's source, a symlink inherits neither flag |
| Sync a file whose inode is in the same block | Nobody can choose an inode, and a long symlink has a block of its own |
| `fsync` of the block device | It writes only metadata, but needs root and the device's node |
| **`quotactl_fd` with `Q_SYNC`** | Any user may call it. With no quotas on, the kernel does just that sync of the block device. All 250 survived, on ext2 too |

That is what the call does, not what its manual promises, so the test cuts the power. With quotas the kernel may skip the sync, and before Linux 5.19 a long symlink is not among those buffers. There the restore ends with `syncfs`.
btrfs kept all 250 without help. An overlay does not tell what is under it. It was first taken to have a journal, which [lost symlinks](bugs/restore-onto-an-overlay-loses-symlinks.md), and now gets a `syncfs`.

## What waiting for a flush changed

- A file that has its mode can't be resumed, since others may have written to it. So one of over 48 MiB is synced before it gets its mode.
- A bind mount or a symlink can make two folders of a snapshot one in the target. Their files then share temporary names, which now live longer. The second folder waits for the first.
- Waiting files stay open, so a low limit on descriptors makes the batches smaller.

## Two restores at once

Temporary names are the same in every run, so that a restore can resume. A second restore could remove the first one's complete file and begin its own under that name,
and the first then renamed it. No check before a rename closes that gap, so the second must leave the name alone.

`flock` on each file would cost a call to the server on NFS, and is mandatory on SMB. `flock` on the folder would collide with `flock DIR meshvault restore`.
Each restore now holds a shared lock on one random byte of each open folder. It looks for other bytes only when it meets a temporary file. That works on one Linux machine, and not between two.
