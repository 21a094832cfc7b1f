# Searching the fleet

## The problem

`find` took 18 s for 1,618 tiny snapshots, which would be over two hours for 660,000. It also skipped the trash, where four of the five copies of a leaked file were. The command already read only where a snapshot differs from the one before, but it did so one snapshot at a time, with a round trip for each level of each tree.

## Options

These were compared on paper.

| Option | Verdict |
|---|---|
| An index of names | Fast, but every backup would pay for it, every expiry too, and it is a second copy of all file names to encrypt and repair. Searches are rare. |
| Nodes say only which snapshots match, and the command reads those | A tiny reply. But a name that every host has, such as `sshd_config`, is as slow as before. |
| A memo of subtrees for the whole search, across nodes | It would read a subtree that hosts share once. Entries have times and inode numbers, so hosts share few. |
| **The same finder, run at the nodes, on batches of whole datasets** | Chosen. The rules for patterns, carried folders and displaced files stay in one place. |

The command makes the list, so selection, scopes and placement need nothing new, and a node keeps no state: a batch that fails is repeated at another. Batches are printed in order, with two for each node under way. A snapshot with over 4 MiB of matches, or that a node can't read, is read by the command as before.

A node does not read each distinct manifest node exactly once. It reads a changed one again as the old side of the next comparison, from its cache, and one that two batches share in each.

While the site has any pin, a search rests for three times as long as it has worked. A node runs two at a time, so the night loses at most half a core there.

## Figures

Three nodes on loopback had 1,620 tiny snapshots of 60 hosts, on a busy machine. The old and the new command took turns, and printed the same number of lines.

| | Three runs |
|---|---|
| Before | 21.3, 19.7 and 20.8 s |
| At the nodes | 0.39, 0.19 and 0.44 s |

The nodes' caches were warm, and real trees are far larger.

A tenth of Halvard's snapshots were [written offline](../docs/dev/scale.md#an-aged-store), with `scale init --machines 3 --hosts 1200 --own 256 --shared 256 --change 8 --keep 56 --fill 54`. The three nodes and the command shared three cores with other tests.

| | Seconds | The nodes' processor time, s |
|---|---|---|
| All 66,000, no match: the first search; two more | 18; 9.2, 7.8 | 22; 7.2, 4.9 |
| All, with 132,000 matches | 6.0 | 5.3 |
| `--latest 1`, or 1,200, twice | 3.6, 3.6 | 3.3, 2.0 |

At the first search's rate, 660,000 take three minutes. That was not run, and a host here has about 512 chunks against Halvard's 225,000.
The command holds the whole list of snapshots before it begins. It took 240 MB for 1,200 of them, and 280 to 290 for 66,000.
