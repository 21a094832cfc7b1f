# Snapshots that come after the mark

## The problem

[Stored verdicts](steady-collection.md) let a sweep run hours after its mark. A snapshot of another site that was heard of in between could refer to queued garbage. The sweep dropped that if some site had the snapshot whole,
and counted on the transfer to fetch it again. So a site deleted chunks of a snapshot that it showed as pending, and they were gone if the other site was destroyed first.

The simulation did not object, because it excused every snapshot that became pending after the condemnation. c806e23a had the same hole, but only from its second mark to the end of that run.

## Options

| Option | Verdict |
|---|---|
| Mark again whenever a snapshot has come | A night at another site voids an hour's work, and a site that always receives never sweeps |
| Drop only while no later snapshot is pending | Needs no walk, but the same site never sweeps |
| Keep the filters until the sweep ends, and mark the late roots in them | 512 MiB on each node for the whole day, and a restart would again cost a mark |
| Pardon each pack that a late snapshot needs | One chunk keeps a whole pack, also at a full site |
| **Look the late snapshot's chunks up in the index, and add them to the verdicts** | Costs one difference from its neighbour, as its transfer does |

I built only the last. Only snapshots that are not listed need it, since the gate has seen to the others. What is revived goes into the log. Which snapshots have been covered is only in the leader's memory:
storing that would rewrite every verdict, and a new leader need only walk what is still pending. The rule for a late snapshot that no site has whole is gone, since this one includes it.

## The last moment

A snapshot can come between the sweep's last look and its drop. So the drop says up to which pending snapshot it has looked, and the log refuses it if there is a later one.
That alone would starve. Covering takes round trips on the WAN, and 12,000 hosts or a few busy buckets leave no such gap. Two things keep the sweep going:

- A wave is 64 MiB for each node. While snapshots keep coming, emptied packs gather for a minute, so the sweep pays for the WAN once a minute and not once a wave. A site that is short of room still drops each wave.
- The sweep tries again for as long as each attempt has fewer snapshots to cover. Then it has the site take no records from other sites for one last attempt, of at most ten seconds.

The pause saves no data. A commit that waits at the door is like one from a site that is cut off, and its transfer fetches what has gone. The pause only lets the rule be exact, so that the simulation can check it at every drop.
Safety does not rest on it.

## What it costs

A late snapshot whose manifest can't be had now stops the sweep, as it stops a mark, and `gc` names it. The queue stays, so no new mark is needed once the manifest comes.

In eight seeds of `--world latecomers`, 17 of 109 collections had to cover something, and 16 of those freed space in the same run. Covering took 0.11 s of virtual time at the median, and 2.0 s at most.

A model that wrote none of the code ran this on real nodes. One site swept half of 600 MB while four hosts at another backed up pieces of that very garbage, seven times a second.
All four collections had to cover, for 0.01 to 0.03 s, and the longest took 8.5 s. With the other site dead, all 143 snapshots restored. No larger sweep has been measured beside a night.

**A site that is behind kept `gc` waiting.** In drills whose only link was mostly cut, covering took up to 49 s, once to free 6 bytes, since it goes on for as long as any manifest arrives.
It now [ends after ten seconds](collection-goes-on.md#an-operators-wait) if an operator waits, and the next automatic sweep goes on. Having an automatic sweep give way would not have done, since the operator's own would then wait as long.

## Making the simulation find it

The simulation now excuses no pending snapshot at a drop. That was not enough to catch `uncovered-latecomer`, which revives nothing.

| World | Seeds that found it |
|---|---|
| `collection` on two sites | 0 of 18 |
| A host revives its own garbage, while collection and transfers are held up in turn | 0 of 16 |
| The same, and one site lists nothing of the other | 0 of 6 |
| **The host revives it at the other site, within ten rounds, and neither site fetches data** | 1 of 8 |

`overtaken-drop`, which takes away the log's refusal, was found by 1 of 22 seeds of that last world.

I had expected slow transfers to be enough. But garbage lasts only about a second in these worlds, and a backup that stores it again also offers it, so the other site probably had a fresh copy before the commit.

## Two stops that were wider than needed

A read that missed a chunk voided all verdicts, even if the audit then found nothing lost. Now the log refuses drops until that audit, and only a loss that it finds voids them.

An unfinished upload that had lost the list of a part's chunks stopped all freeing for up to a week. The gate records which packs such a part uses, as it does for a snapshot. So collection keeps that host's packs and goes on.
Where the pack table [can't tell](bugs/lost-manifest-stops-upgraded-site.md), it still stopped, until [parts got shields](bugs/lost-part-refuses-gc.md). It frees nothing beside a lost write that is not yet sealed: that was confirmed, and a survey of the packs' users leaves it out.
