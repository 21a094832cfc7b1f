# Backups beside a rebuild

## The problem

[Beside a rebuild](rebuild-on-spindles.md), backups took 1.67 to 2.07 times as long. The aims were 1.2 times, with a rebuild of 120 MB/s. **Both are still missed.**

## The load

The lab's site was alone, so each commit read all its old data to look for rot. `--pair` now adds a second site. Four hosts with pauses of 0.7 s then use a fifth to a quarter of the spindles' time, as Halvard's night does.
Each backup has 16 edits and 4 MiB of new data, so it is mostly waits. A real backup is far longer, and a real night waits for the links. Neither was timed.

## What a backup waits for

These are single runs of `meshvault-lab rebuild --pair --fill 2816 --slow 4` on four busy cores. The builds had timers around each step, and the timers of repair and of the disk's queue stretched fourfold.
Rates are scaled, and times are not. Only the runs marked * went on to compare their restores, which were right.

| Mean seconds: all nodes up, then rebuilding | Backup | Each upload | Gate | Whole commit | MB/s |
|---|---|---|---|---|---|
| The old queue | 1.08, 1.40 | 0.10, 0.13 | 0.04, 0.03 | 0.55, 0.94 | 38 |
| The new, beside a compiler | 1.14, 1.75 | 0.10, 0.20 | 0.04, 0.06 | 0.59, 0.97 | 48 |
| The new * | 0.82, 1.32 | 0.08, 0.12 | 0.02, 0.05 | 0.55, 0.90 | 61 |
| The new, with twelve hosts that never pause, and `--fill 1536` * | 2.34, 3.13 | 0.29, 0.44 | 0.10, 0.15 | 1.16, 1.49 | 18 |

**The largest loss is in [settling the commit](state-on-disks.md).** A round writes to every spindle, so it waits for the longest operation that repair has under way on any. Beginning a backup, which needs only the log, stays within 30 ms.
The dead node alone costs 0.94 to 1.05 times, and 1.13 with no pauses.

Where nodes share their cores, backups wait for those instead. At `--slow 1` they took 3.8 times as long with the old queue and 5.3 with slices, while the spindles were under 30% busy.
A rebuild costs 7 ns for each byte of its packs, spread over TLS, copies and checks. Its pacer counted 2, and now counts 8. All rows above have that change, and it was not timed by itself.

## Options

To compare many settings, I drove the real queue with modelled disks, backups and rounds in virtual time. That throwaway model keeps the disks 29% busy with backups, and its rebuild has a fixed window.

| Backups take; MB/s | Readers are left twice their time again | Once | Nothing |
|---|---|---|---|
| Upkeep reads 16 MiB at a time | 1.98x; 58 | 2.17x; 95 | 2.29x; 120 |
| In slices of 4 MiB | 1.29x; 32 | **1.37x; 70** | 1.53x; 102 |
| In slices, and writes through flash | 1.41x; 46 | 1.54x; 85 | 1.70x; 119 |

No setting meets both aims. I chose the bold one, which has twice the rate of the gentlest. The test of upkeep's share now demands the larger share. Scrub and collection use the same queue, and were not timed again.

Writing through flash saves repair's syncs, but each commit then waits for repair's bytes to leave flash. On running nodes, with no time left to readers, commits took 1.9 s against 0.8. It is the commit "Try sending repaired shards through flash".

**I expected slices to shorten backups as they do in the model, and on running nodes they did not measurably.** The old queue already held reads to 8 MiB on a busy disk, and repair's writes, of about 60 ms with their sync, can't be cut.
What shows is the rebuild's rate. Having those writes wait for the pause between two rounds was not tried.

## An idle site

With `--fill 5120 --slow 4`, the old queue gave 105 MB/s and the new 108 *, with the same number of operations. Nothing was done for 24 nodes.
