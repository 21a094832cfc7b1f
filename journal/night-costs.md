# What the night's safeguards cost

## The problem

Commits had begun to wait for [copies of the state](state-on-disks.md) on the disks, and the Raft leader to work in rounds. So I timed the night before and after, and profiled it with the lab's `--profiles`.

These are seconds until the last snapshot is everywhere, as the mean of two nights. Each build ran three times in turn on 32 quiet cores, by `test/side-by-side` at seed 301.

| Fleet | 7736eb4b | c41ad2c5 | That, with the changes below |
|---|---|---|---|
| `mixed` | 2.42, 2.20, 2.12 | 2.16, 2.34, 2.19 | 2.03, 2.29, 2.30 |
| Its median snapshot | 1.92, 1.64, 1.52 | 1.62, 1.73, 1.61 | 1.55, 1.45, 1.39 |
| Its nodes' CPU | 40.7, 33.3, 33.0 | 33.6, 36.2, 35.4 | 33.3, 33.8, 31.8 |
| `mixed-spindles` | 2.36, 2.10, 2.29 | | 2.55, 2.51, 2.46 |
| `estate-spindles` | 0.65, 0.64, 0.69 | | 0.90, 0.92, 0.87 |
| Its last commit | 0.25, 0.28, 0.27 | | 0.46, 0.54, 0.46 |

Without spindles nothing got slower. With them a night ends a quarter of a second later, whatever its size. The changes below bring the median snapshot a tenth sooner, and do not move the last.

## The wait for the disks

A commit waits for a round at its site. Each other site waits for one before it lists the snapshot, and the query that shows it waits for another. After each round the disks rest for as long as it took.

| Option | Verdict |
|---|---|
| List before the round | Not built. Other sites would count on a copy that the loss of the data folders undoes |
| Let rounds go without up to two seconds of their rests (the commit "Let a burst of rounds go without its rests") | `estate-spindles` at seed 907 took 0.85, 0.93 and 0.70 s, against 0.72, 1.52 and 0.80, with a busy host during both second runs. The last commit was 0.05 s sooner in the others. It could help only a night that ends within those seconds, and takes the spindles from readers meanwhile. Reverted |

## The detector

It took 5.7 of the nodes' 28.8 s in a mixed night at scale 0.15, on four busy cores. I had expected its two diffs to be the cause, but they were under 0.2 s.

| Change | Before | After |
|---|---|---|
| It compressed every sampled chunk to tell text from noise, also those that it then found edited. Now it compresses only lost ones, at the fastest level | 4.0 s | 0.24 s |
| It searched the successors from their start for each of 16 probes. Now it first looks behind its last find, and stops once the answer is no | 1.19 s | 0.30 s |

Those are single profiles, and the machine was busier for the first. On the quiet machine the nodes' CPU fell by 6%, with the next change and with judging on the node that took the commit.

One diff for the gate and the detector was not built. The detector needs what has gone, which the gate's diff does not visit, and a host's own totals cannot be trusted for it.
Handing over only what has come would save about 0.04 s, when 1% of 300,000 files have changed.

## Charging an upload

Each upload waited for a Raft entry of the usage book before it was offered or stored, and one with raw edits for two.

| Option | Verdict |
|---|---|
| No entry for hosts without a quota | Not built. [A new leader would forget their uploads](bugs/new-leader-forgets-uploads.md), and fair shares need them |
| **Charge while storing, unless a quota or a lack of room could refuse the upload** | The receipt still waits for the entry, so no count is lost. Not timed apart |

## What is left

The rests, the million files and the long night were [traced later](last-snapshot.md).

- **A gigabyte of a first backup**, half of it noise, costs six nodes 4.9 s: system calls 1.6, AES 0.85, copying 0.36 and hashing 0.32. I found nothing beyond [the known options](wire.md#what-is-left).
- **A host with 300,000 files, 1% changed,** takes 1.5 s of CPU. Half is in system calls, and 30% is `statx` alone. Only a journal of changes would take much off that.
- **A million files** take 0.53 s unchanged and 3.0 s with 1% changed, for only a seventh more of the host's CPU. So most of that backup is a wait, probably for the site. I did not trace it.
- **A busy host** lists a changed folder again, and looks at each of its files. The inode numbers in the listing could spare the second step. That was not built.
- **A long night** took 1.13 times its bound, on links 125 times slower than the night before. One link into the far site was half empty for the first 140 s.
  The largest stood idle twice later on, for about 25 and 38 s. I did not find why.
