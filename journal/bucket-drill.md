# Testing buckets from outside

A model that wrote none of the code for buckets added them to [the drill](../docs/dev/drill.md#buckets), and then used them as an administrator would. The machine was busy, so the figures are counts.

## The checker

Checking that each listed index has its data would be wrong: a program that fails over can break that without any broken promise. So each object has bytes of its own, and the checker notes from when each site must know that it was written, removed or locked.
A listing must reflect what its own site knew, and what the site of each write that it shows knew before that write. That one rule checks Saved, Prefix and most of Locked, also across rollbacks.

Nineteen pairs of written histories show each promise kept and broken. A build that neither kept removed versions nor found clashes gave 122 violations of Rewind and Apart in a drill of 20 seconds.

## A lock that did not hold

Seed 2 lost a locked version. A site whose clock was three years ahead wrote it, another locked it for six months, and the first deleted it four seconds later. A lock was timed from its object's date, which lay after its end.
Timing every lock from a year before its end would have needed no new field, but would lengthen short locks by all of that year's stops. Timing it from its last change would let a jump of the clock, and then an extension, end it.
So a lock counts from the earliest of its object's time and the times at which it was set. The new field is stored only when the clocks disagree.

After that fix, ten seeds with 188 faults on two to four sites had no violation.

## What an administrator met

| Before | Now |
|---|---|
| Five hosts that stalled stopped a sixth for as long as the test waited, a minute. By the limits, two were enough: each could hold half of the memory for objects, and a quarter of that for requests. | A host gets a quarter of the memory for requests that the others leave. Half of that for objects is a reserve, with 4 MiB for each host. By those limits it takes about 20 hosts. |
| With no policy, hourly restore points kept all that a program had pruned, for ever. | Points that no policy covers stay for seven days, and as the floor says. Keeping only the last would meet Rewind too, through the trash, but leave none to list. |
| After ransomware, `--removed` showed the encrypted objects. The last hour's good ones had to be read by version ID. | `bucket open --before` shows them. |
| A stolen key could make 1,000 buckets, after which no restore point would open. | Open points are counted apart. |
| Two sites that kept overwriting one key made 358 held restore points in 90 simulated seconds. | They make 122, since each undismissed clash delays merges a little. Apart forbids dropping any. A shared bucket makes none, since its hidden folder has all that a merge drops. |
| A bucket with a merge always due never emptied its hidden folder. Three writing sites left 46 to 49 of 90 objects there. | It is emptied between merges, which left at most 16 in twelve runs. |
| TLS 1.2 was refused. | S3 takes it, with forward secrecy and authenticated ciphers. The console and the mesh's protocol do not. |

## What was left alone

- 2,000 PUTs of 4 KiB, 16 at a time, made 13 packs at the receiving site, but 864 at their own.
- The gate does look up all of a deleted object's chunks, once at each site, since the object has moved to the hidden folder. After the delete of 300 MiB, the next write showed at the other site in 1.3 s, of which a second was the pause between seals. Larger objects were not tried.
- `usage` counts a bucket's copies of one object in full under "would free": 18 GiB for 308 MiB that were stored.

## Faults for the rule Apart

A site that is wiped may take either side of a clash with it, so the checker excused every clash that came before a wipe. In a long drill that was all of them. The faults `write-apart` and `lose-backlog` therefore run alone, each on a new bucket, and verify it before the next fault.

`test/s3-clients --failover` has restic and pgBackRest back up on both sides of a cut, while restic prunes on one. All three backups of each then restore at both sites, from the merged bucket or from a side of the clash.

## A bucket that went with all its sites

Such a bucket answers a PUT with 404, which the model of a folder does not allow. The check skipped those folders, unless their site was wiped once more, and then it raised a false alarm.
It now demands of every folder that was begun after the destruction that each answer was 404. That also catches a confirmed delete or a read, which it used to skip. The cause was found in the code, and is shown by a written history and not by a seed.
