# The host's share of a night of small files

## Where the time goes

In the lab's night of 300,000 small files, on 32 quiet cores, the hosts take 8.5 s of processor time and the nodes 21 s. The floor for the hosts is
about 1.5 s: one `statx` a file, and reading, hashing and compressing the 71 MB that changed. Marks in the host's code gave these times, in ms from its start:

| | Begin answered | First upload confirmed | Walk done | Last upload confirmed | Committed |
|---|---|---|---|---|---|
| The mail folder of 80,000 | 10 | 280 | 750 | 835 | 1,050 |
| The largest tree | 11 | 200 | 480 | 745 | 915 |
| The smallest | 11 | 220 | 185 | 250 | 290 |

The night ended 0.6 s after the last commit. The mail host was last, and its commit alone took over 200 ms.

## The cause

For a new name, the host and every diff look for a series of similar old names, such as dated dumps. To do so they took all old names apart and sorted
them, and then found a crowd, for which there is no base. Now they stop at the 33rd member. The results are the same, and every site diffs that folder at least once.

Medians on a busy machine, taken in turn. A backup is of 80,000 messages, of which 9% were added, renamed or deleted.

| Change | Measured | Kept |
|---|---|---|
| Stop at a crowd, try the next name first, size lists of entries better | A diff 222 to about 120 ms. A backup 0.75 to 0.64 s, and 1.32 to 1.15 s of processor time | Yes |
| Eight stretches of a folder overlap, in place of two | 0.71 to 0.64 s | Yes |
| Reuse a stretch's entries; remember the last owner | 7% less processor time here, and no difference in the lab's night | Yes |
| Compress a folder's nodes on another goroutine | 0.65 against 0.64 s | No |
| Sort names in shorter runs | 0.56 against 0.55 s | No |
| Start on eight cores, not four | The same time, for 14 to 24% more processor time | No |
| Decode a diff's leaves in parallel | 125 to 100 ms, within the noise of that machine | No |

The first two together, in the lab's night on 32 quiet cores, with another seed than they were made on. Medians and ranges of four runs each, in seconds:

| | Before | After |
|---|---|---|
| The last commit | 1.11 (1.04 to 1.18) | 0.95 (0.91 to 1.00) |
| The night | 1.73 (1.64 to 1.84) | 1.65 (1.61 to 1.73) |
| The hosts' processor time | 7.98 (7.70 to 8.34) | 7.84 (7.68 to 8.18) |

Only the commit's gain is beyond the noise. Other hosts' transfers now end the night about as late as the mail folder's does.

## Wrong guesses

Page faults were 15 to 35% of the host's profile, so a smaller heap or larger pages looked like the cure. `GOGC=100` in place of 400 saved up to a third of the
faults and cost a fifth more in all. Huge pages took 35,000 faults to 7,000 and saved nothing: the cost is in clearing fresh memory, not in the fault.

## What is left

The rest of the profile is flat: compression 16 to 24%, `statx` 11 to 16%, page faults 15%. An unchanged folder is still decoded and built again, which is about a
sixth of a tree's time. Skipping that needs a digest of each folder in the cache.
