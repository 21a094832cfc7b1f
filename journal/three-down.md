# Three nodes down, or a rack

## The problem

With three of twelve nodes down, three quarters of the packs have no spare, and with one of four racks, three tenths. A commit needs a spare for all that it reuses. For 180 TB that repair was computed to take 47 and 19 hours. At a site that was 72% full, repair then went on until the site was 95% full, and the third or fourth night was refused.

## Where the hosts go

A site [already said so as a backup began](third-parity.md#where-packs-still-have-no-spare), but that had only been tried with two of six nodes down. The 47 hours hold for hosts that have no other site.

One gap was found by reading. A site that can't read the base, or can't rely on it for a stream, offers none, and such a host stayed and sent all its data into the weakened site. It now tries the others too.

`meshvault-sim night --length 27m --scale 0.05 --stretch 30 --nodes 12` has 60 hosts, half of them at the site that fails. The nodes die at the peak, with 37 backups unfinished or yet to start. The spindles would repair so small a store in seconds. So a throw-away patch held all repair back for 30 minutes, but for what a host waited for, which got 800 kB/s: a thousandth of a real site's rate, as the links have. Each is one run, and all 120 restores of each were right.

| Seconds | Last commit | First copy off site, p99 | Backup of a slow host, p99 | Of any other, p99 | Listed at all sites |
|---|---|---|---|---|---|
| All up | 753 | 756 | 445 | 0.1 | 1,628 |
| `--down 3` | 753 | 758 | 449 | 16.4 | 2,088 |
| `--down 3 --racks 4` | 753 | 755 | 445 | 4.6 | 2,102 |

The last column shows only the patch's 30 minutes. **The weakened site itself lists the night only as it repairs,** which takes up to those 47 hours. The last commit is that of a host at another site, and no host of the weakened one came later. The code from before these changes was not run on this night.

**A wrong guess.** The first two such runs never ended, and I looked for a fault in replication. The night's overlay stretches every duration in the package thirtyfold, the patch's too.

## What is repaired first

A commit had its own packs repaired two at a time, beside every node's own window of up to sixteen, and at the same priority. Each commit also held its own two packs, so a thousand commits had no bound on their memory.

A node now repairs eight packs at once for all its hosts, in turns, and two for snapshots from other sites. While a host waits, its node's report says so, and on every node all other repair goes into the disks' queue for upkeep. The packs that go first have no spare either, so this changes the order in which packs become safe.

With `test/two-down --pair --stay --spindles --slow 3 --workload archives --scale 0.75 --down 3`, the slowest backup took 3.6 s against 3.9 before, and 0.8 with all nodes up. Those are single runs on a loaded machine, and the difference is noise. Those hosts need every pack of the store, so order gains nothing there. **The gain where a night needs only part of the store was not timed.** A test shows only that the other reads give way.

Giving snapshots from other sites a rank of their own, above the rest, was not built. Some would always be waiting, so two packs a node would set the site's whole rate.

## How many spares

Stand-ins used to stop at each node's last twentieth, which is where the site stops taking copies. Repair now works out on paper what one, two and three spares for all packs would take on the nodes that are up, and gives the most that fit in nine tenths of their room. For two spares it takes the widest code, 7+2 on nine nodes in place of 6+3 or 6+2.

These are from `TestRepairBeginsNoSpareThatWouldFillTheSite`, which runs the real plans on paper, with the rule off and on.

| Full before | Fewest spares, and the fullest node: without the rule | With it |
|---|---|---|
| 55%, three of twelve down | 3, 80% | 3, 80% |
| 70% | 2, 92% | 2, 88% |
| 76% | 1, 95% | 1, 83% |
| 72%, one of four racks | 1, 95% | 2, 87 to 90% |
| 60%, two of six down | **0**, 95% | 1, 80% |

- **A lower fixed limit,** such as 80%, was not built. It would have stopped sites half way that can finish, and a second spare for some packs leaves the site as a whole with one.
- **The cost.** A site that could just have finished, between 90 and 95%, now keeps one spare until a node returns or is added. Where it would have given a second spare to some packs, it gives it to none.

## The sizing guide

The guide had no term for the trash or for a site that is away, and its sites ran at 75%. It now asks for the larger of two sizes, which is 41 TB a node for Halvard in place of 34. `TestASiteThatFollowsTheSizingGuideRegainsTwoSpares` fills a site of each size to the guide's limit, and takes its nodes away.

## The forecast

The forecast went by a week's net growth, so it took a week to see that nothing was being freed. While a site is out of contact, it now goes by the sum of the hourly rises. A site that collects during its nights hides part of those, until it has had a day with nothing to free.
