# Trusting a bitmap for one run of QEMU

## The problem

A write that bypassed QEMU was missed by every later snapshot, unless a random sample met it: one time in a hundred for one sector of 64 MiB.
Most such writes go to a stopped image. Three more bugs missed a write to a backing file, each through an exception that was meant to spare a backup a false failure.

## Options

| Option | |
|---|---|
| Stored bitmaps and a random sample, as in 0cc2512b | A miss can last for ever. |
| Stored bitmaps and a rolling check | It bounds the damage, but 29 snapshots can be wrong after any edit of a stopped image. |
| Read every disk whole | Always right, at ten times the CPU below. |
| **A bitmap for one run, and a rolling check** | Chosen. Only a write under a running guest can be missed, for at most 29 backups. |

A backup no longer writes to a stopped image at all. That ended the question of whether another host might be using it.

**What is a run?** With `--qemu`, the bitmap is simply not stored. libvirt stores all of its own, so each name has a hash of the boot, QEMU's process ID and its start.
The domain's ID would not do, since it starts again with libvirtd. A mark in the live definition would survive `managedsave`. A backup that can't see the process reads everything.

**Whose turn is it?** By the date, a job that runs weekly or misses nights would skip parts. The host's cache can be lost. Sites of 0.5 refuse an unknown annotation.
So the disk's entry in the manifest counts the turns, in an optional field. The last chunk of data is still compared each night, since that finds a disk that was shrunk and grown again.

**Backing files.** The backup looks at QEMU's descriptors before and after. If a name leads to none of them, it watches every open file that no other name accounts for.
Any write marks the disk `torn`. So the exceptions for writable files, for jobs and for new templates are gone.

## What it costs

A dense disk of 512 MiB in the page cache, with 4 KiB written to each of 1.5% of its clusters. 0cc2512b and this design took turns for three nights, on busy cores. The CPU is the backup's and its children's.

| | Read before | After | CPU before, s | After | Sent before, MiB | After |
|---|---|---|---|---|---|---|
| Running | 3.7 to 3.8% | 6.8 to 7.0% | 0.10 to 0.12 | 0.14 to 0.16 | 0.3 | 0.3 |
| Stopped, changed | 3.8 to 4.1% | 100% | 0.67 to 0.90 | 1.33 to 1.51 | 0.3 | 8.7 to 8.9 |
| Stopped, unchanged (one night) | 0.1% | 0 | 0.63 | 0.05 | 0 | 0 |

Each start or migration of a guest costs one full read. On a LAN that sends whole chunks, as for any file. The lab's `machines` night has stopped images, and so now reads them whole.
A stream or commit into a backing file during a backup marks a disk `torn` though its bytes are right. A stopped image with damaged reference counts is no longer warned of, since only the write of a bitmap checked them.
