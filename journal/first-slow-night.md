# The first night on links that have slowed

## The problem

[Opening](opening.md) and [bases by content](bases-by-content.md) had never been timed on a whole fleet with idle cores. On links a twentieth as fast, the packed fleet took 298 MB in its first night and 100 MB in its second.
The nodes' logs showed why. For about a second no body has arrived, so a site sees no queue and opens nothing. In that second it asks for three round trips at last night's rate, which is most of the night.

## Options

| Option | Verdict |
|---|---|
| Open everything until a link has shown its rate | Not built. Short nights on fast links would pay for it |
| **For three seconds, ask for unopened files only as far as a link has shown that it carries in a second, or 1.5 MiB** | Kept. Other data is not limited |
| **Always propose old versions for renamed files** | Kept. A check in that first second had proposed none |
| **Push at most a segment of what could be opened, and nothing while a push is overdue** | Kept |
| **A timer alone no longer prolongs a stretch of work** | Kept. A reminder had kept one site's old rates alive into the next night, and it took 44 MB where another took 22 |
| Take back the requests beyond one round trip at the old rate | Built as "Take back the requests that wait on a link which has slowed", and replaced. See below |

`packed --scale 0.3 --rate 0.015 --nodes 3` on eight busy cores, one run each, took 111 MB before, 90 with the first two, 91 with the limits on pushes, and 59 with all four.
The run of 91 met the reminder's fault, so the limits on pushes were not shown by themselves. Buffers that double took slices' growth from about 7% of the nodes' processor time to about 4%.

## On 32 cores

| Seconds; WAN MB | 0cc2512b | Before | After |
|---|---|---|---|
| `packed --rate 0.05`, seed 1 | 32.6; 493 | 27.0; 298 | 17.5; 146 |
| Its second night | | 22.2; 100 | 14.9; 100 |
| **Fresh seed 5309, in turn** | 30.1, 31.1, 30.4; 479, 490, 507 | | 15.4, 17.0, 15.4; 148, 150, 148 |
| `mixed --scale 0.3 --rate 0.1`, seed 1 | 12.6; 430 | 12.6; 414 | |
| `databases --scale 0.5 --rate 0.05`, seed 1 | 14.0; 123 | | 13.5; 120 |
| Its second night | 7.9; 117 | | 7.1; 84 |

Other machines loaded the host during the runs before, so only their bytes compare. The 15 s are set by processors and by single long zstd frames: the links need 9.5.
borg was not run on this fleet again. Its figures are [those of seed 1](packed-data.md#first-figures).

On eight busy cores the mixed fleet at seed 5309 took 403, 395 and 398 MB, in turn with 411, 403 and 419 for 0cc2512b. It took 20.0, 15.7 and 13.0 s, against 13.9, 13.0 and 13.6.
In the two slow runs the last commit came after 14.7 and 12.5 s. That was the machine's load of about 200: on 32 idle cores, at seed 6211, it took 13.3, 13.9 and 12.9 s, in turn with 13.0, 15.3 and 12.8. borg took 61.8 s and 864 MB.
**The aim of 0.8 can't be met on this fleet:** 50 of the 56 MB that a site fetched in a smaller run were noise.

The database's log took 9.07 MB with `--steady` on less busy cores, at seed 1. So the earlier 18 to 20 MB came from the load and from links that had just slowed.

## Taking requests back

In the databases' first night one link worked for 13 s on what it had been asked for blindly, while two others had the same segments and were idle from 7 s on.

| Seed 5309, in turn: seconds; MB | 0cc2512b | With requests taken back |
|---|---|---|
| `databases` | 15.7, 11.8, 12.5; 114, 114, 112 | 11.2, 11.8, 8.4; 113, 116, 114 |
| `mixed` | 12.9, 12.7, 12.9; 417, 415, 427 | **15.0, 15.6, 14.3; 490, 498, 498** |

**A wrong guess: that only a round trip at the old rate has left the sender.** Much of what was taken back crossed anyway, and then again. Only the sender knows what has left, so it would have to choose a body's form as it sends it. That is not built.
