# Both sites settle at once

## The problem

A record [waits for its site's disks](bugs/lost-data-folders-save-a-backup-twice.md) before it leaves. The far site then moves the same chunks from flash, saves, lists, and saves again for the query.
A tiny night on spindles took about half a second, where its floor is 0.26 s. Of a round's 63 ms, 45 move shards and 18 save the copies.

## Options

| Option | Verdict |
|---|---|
| Send the record at once | A site that loses its data folders could save a backup twice |
| Send it as provisional, and list it on a second notice | Not built. It gains 18 ms more than the next, and needs a record that can be taken back |
| **Say that a host has asked to commit. The others write that backup's open packs and move them from flash** | Chosen. The word enters no catalog and settles nothing, so no promise depends on it |
| Also move the origin's shards while its commit is checked | Built in "Let both sites settle a backup at once", and taken out. A second host's shards then needed a move of their own |
| **No rest until three rounds in a row have had a crowd** | Chosen. One commit and the three links that carry its record were already a crowd of four |

The early move waits while a round runs, so that the site's own commits go first, and is left out if the links have a second's queue.

## Measured

Four hosts add 4 kB each, as `night --workload tiny --spindles shards --idle 1s` does. These are medians of each run's nights on 32 quiet cores, alternating with 0cc2512b, with every night's restores compared.

| | 0cc2512b, s | The change, s | The last commit, s: 0cc2512b; the change |
|---|---|---|---|
| With the early move at the origin too (b5959c34) | 0.51, 0.45, 0.44 | 0.43, 0.38, 0.41 | 0.18; **0.21** |
| **Without it (9006dce6)** | 0.57, 0.43, 0.49 | **0.43, 0.38, 0.40** | 0.18; 0.16 |

The aim of 0.36 s is missed. The first row has nine nights a run and the second five, and both have that day's other changes. The changes were not timed one by one. An earlier probe that only left out the rests gained 0.09 s of 0.54.
Before any of this, `test/side-by-side estate-spindles` with `--earlier 7 --keep-last 5 --nights 2` at seed 9127 took 0.89, 0.98 and 0.95 s at 0cc2512b, and 0.87, 0.98 and 0.86 s at a62f37e1. It was not run again.

## What is left

After the record has come, the listing waits for the running round and its own, and so does the query: up to 72 ms. The lab polls every 40 ms.
Moving shards takes five operations because the volume grows. A body of 60 kB that is not pushed takes two more round trips on a connection that has been idle.

## What stops it

Eleven nights at seed 77 ran with spindles and without, on three cores of a machine at a load of about 180. Load only adds time, so these are the two quickest of each. All restores were equal.

| | The night, s | The quickest last commit, s | The busiest spindle worked, s |
|---|---|---|---|
| Without spindles | 0.32, 0.33 | 0.15 | |
| With them | 0.43, 0.45 | 0.19 | 0.26, 0.21 |

Without any spindle the night takes 0.32 s here, and took 0.28 on quiet cores with no settling at all. So the aim leaves 40 to 80 ms for the disks of two sites, one after the other, and a round takes 63.
The spindles add 0.11 s, which is a little under one round at each. In the quickest night each host was listed at the last site 0.22 to 0.28 s after its commit, and the longest way takes 0.125.

An operation costs 8 ms, and these two nights made about 15 writes and flushes on each spindle. To reach 0.36 s the far site's round must be over when the record comes.
That is the provisional record of the options above, which would gain 18 ms of the 30 that are missing, or a listing that does not wait for its disks, which weakens a promise. Neither was built.

`TestPreparingMovesShardsFromFlashAndSettlesNothing` and `TestWordOfACommitMovesItsChunksToTheDisksAndListsNothing` hold the rule. The simulation finds the mutation `trusted-preparation`, which takes an early move for a settled round.
