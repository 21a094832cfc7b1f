# The way of a night's last snapshot

## The problem

The estate night took 0.64 s, and 0.90 s on spindles. A million files with 1% changed took 3.0 s, where the same files unchanged took 0.53 s.
I laid out the leaders' debug lines for the last snapshots of each night: offers, segments, the commit's record, the check and each round of settling.

The estate's last commit comes after about 0.2 s, and its record needs 0.125 s to the farthest site. With the check and the lab's poll, the floor is about 0.38 s.
The mixed night's is about 1.6 s: 1.3 for its bytes, and the first and last crossings. So neither can reach its target on these links without earlier commits or fewer bytes.

## What the traces showed

| Seen | Change | Its gain alone |
|---|---|---|
| In every estate night traced, the last snapshot had a few hundred KB of office files or compressed logs. Those were never pushed, since they might be opened later | Up to a segment of them is pushed over an idle link | A round trip. The first table below has a stricter form |
| A link that carries little seemed too slow for that push | A small segment's crossing is a lower limit on its rate | Not timed |
| A commit overtook an offer by 8 ms. The site asked for a plan, and waited 250 ms for it with all chunks stored | It checks again once late offers are stored | That round trip, which 2 of about 20 traced nights had. Not timed |
| A listing waited for a round, its rest and another round, and the query for as much again | No rest. A spindle's queue serves two requests at once, so readers still get turns | In the table, with the pushes |
| The same three nodes saved in every round, and about every third save took 45 ms in place of 19, probably to lengthen its file | Nodes take turns, and a file grows by 128 KiB | Not timed |

These are single runs on 32 quiet cores, at seed 23, with earlier nights, expiry and collection. "After" has only the commits "Push a small upload's compressed files over an idle link"
and "Start a round of settling without a rest". The machine's host was busy during its runs without spindles. The final code was not timed there.

| Seconds for each night | Before | After |
|---|---|---|
| `estate` | 0.70, 0.77, 0.95, 0.66, 0.69 | 0.68, 0.81, 0.49, 0.61, 0.61 |
| `estate-spindles` | 1.03, 1.08, 1.04, 1.02 | 0.87, 0.89, 0.67, 0.80 |
| `mixed` | 2.65, 2.18 | 2.39, 2.48 |
| `mixed-spindles`; its busiest spindle's work | 2.53; 1.22 | 2.44; **1.47** |
| `databases` | 2.30 | 2.37 |
| `small-files`, after one night | 1.22 | 1.12 |

That spindle worked longer than the links' bound of 1.31 s, which is why the nodes now take turns. By arithmetic that saves it 0.25 s.

## A million files

After the walk, the site made three diffs in a row of 6,300 changed folders: the gate's, and two for the verdict, for which `backup` waits.
Their nodes outweigh the cache, and each miss expanded and hashed a block of 480 KB that was mostly replaced nodes of earlier nights. So each night took longer than the last.

These are successive backups on six cores, which two sites of six nodes shared:

| | Seconds |
|---|---|
| Before, on a new store | 3.98, 3.80, 4.26, 4.43 |
| Leaves are compared on several processors, and the detector's diffs run at once. Nights 5 to 7 of another store | 4.20, 4.57, 4.00 |
| That, and only edited nodes get blocks of 24 KiB. Its next nights | 4.24, 5.04, 4.81, 4.38, 4.44 |
| **That, with such blocks for all nodes of a large backup**, on a new store | 3.00, 2.93, 3.20, 3.27 |

I had expected the parallel diffs to be enough, but reading was the cost. A store that already has large blocks showed no gain in five nights. The first backup's shards took 168 MB either way.
A quarter of a second still goes on opening the base's leaves to admit names.

## What failed or was not built

| Option | Verdict |
|---|---|
| Send records after 2 ms for each request under way, in place of 8 (the commit "Space out the requests that carry records less") | It should gain some 20 ms. But an unchanged host cost 1,827 to 2,032 bytes a site, against 1,481 to 1,804. Reverted |
| Write zeros ahead in volumes, so that moving shards needs two operations and not five | Not built. It helps only tiny rounds, and small stores would be largely zeros |
| A larger window for pushes | A wrong guess. Some pushes came a round trip late, but `ss` showed a window of 8 MB. A lost packet is the likely cause |
| Run a failed stream's command again when three of six nodes die | Not built. A pipe can't be run again, and a command that consumes logs would succeed the second time without them. Keeping the stream on the host needs as much disk as the stream |

## What is left

- **Mixed and database nights** take 41 to 47 s of CPU with their hosts, so 32 cores set most of their length.
- **A database's commit** spends most of its time looking for rot under its patches: 89 of 98 ms for the largest host at scale 0.25.
- **Long nights** took 1.08 times their bound (448 s) and 1.06 times (121 s), with nothing changed for them. Most of the loss is in the first minute, after the lab has slowed the links 40 to 125 times.
  A socket then sent its old window again for 30 s, and its cap climbed from half of the link's rate. Later each link has a short hole about every 13 s, which costs 2%.
  That fits BBR's pause, which the governor allows while a queue never empties.
