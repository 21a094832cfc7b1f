# A bucket is one tree, and sites merge whole states

Backup programs write data, then an index that names it, and later delete old data. A copy that gets objects in any order can list a backup that does not restore.
So a site must show only states that include all that came before, and sites that were cut off must come together without losing a lock. The [format](../docs/formats/bucket.md) has the rules.

All times here are from a machine that was busy with other work, at a load of about 45, so trust the counts first.

## Trees or runs

A seal can hold the whole bucket as a tree that shares its nodes with the last, or only its changes as a sorted run. A run was measured as the same key list with only that seal's writes, and so before any compaction.
Runs were not built beyond that. The command is `go test ./internal/buckets/tree -run none -bench Bucket -objects N`, and the keys are like restic's.

Plain manifest bytes for each PUT:

| Keys | PUTs in a seal | Run | Tree of 10,000 | Of 1 million | Of 10 million |
|---|---|---|---|---|---|
| Random | 1 | 450 | 34,700 | 49,600 | 57,800 |
| Random | 100 | 260 | 13,300 | 33,000 | 41,900 |
| Random | 3,000 | 260 | 1,100 | 18,400 | 28,900 |
| Ascending | 1 | 450 | 20,400 | 23,600 | 15,400 |
| Ascending | 100 | 260 | 460 | 490 | 410 |

We had guessed that runs write a tenth as much. For random keys in a large bucket it is under a hundredth before compaction, and a tenth to a twentieth if compaction rewrites each entry ten times.

But little of a tree's cost crosses a link, because a node travels as a delta against the one that it replaces. Three sites of real processes had a bucket of 100,000 empty objects, and one took 1,000 more under random keys, one at a time.
Each PUT cost 411 bytes on each link, all headers and catalog records included, and 8.3 KB on each site's disks until the next collection. A run could save only a part of the 411.

At 3 million PUTs, as many deletes and 10 million lock extensions a day, 42 KB each is 0.7 TB to hash. At the 0.2 ms a PUT that the benchmark took, that is an hour of one core. The links limit this load first, so we kept trees.
They need no compaction, no tombstones and no gate with several bases, and a read needs no filter:

| Objects | Nodes for one lookup | Time | Nodes for 1,000 versions | Time |
|---|---|---|---|---|
| 10,000 | 4 | 90 µs | 36 | 4.4 ms |
| 1 million | 6 | 101 µs | 39 | 4.3 ms |
| 10 million | 7 | 79 µs | 41 | 3.0 ms |

These nodes were in memory. Spinning disks were not measured.

## A vector that does not grow

Write numbers belong to the catalog's log, and each election starts one. With one a day, a vector has 3,650 entries after ten years, about 55 KB, and a record's annotations may have 4 KiB.

| Option | Why not |
|---|---|
| Go on with an old log once all members have acknowledged the new one | A retired site or an old disk can bring back a write under a number that has been used again, and a merge then drops the other silently |
| Drop the logs that every member has seen | A site that returns from before that brings deleted versions back, and nothing tells it from a site with new writes |
| Compare seals by their parents alone | Two sites that merge the same pair get siblings, and checkpoints cut lineage |
| **The whole vector in the tree, and its heads and 16 recent entries in the record** | Chosen |

The record stays under 600 bytes after 3,650 logs. The tree gains one small entry for each log that wrote the bucket, which seals share. A comparison by records can only err by saying "not covered", and then a merge settles it exactly.

## What building it added to the rules

- **Emptying the hidden folder is no write.** In the first model it was. A site that only emptied the folder while another deleted an object would then clash, in a bucket with one writer. So seals with the same writes can differ, and the later wins, where the ID alone had decided.
- **Two null versions of a key both stay in the tree.** Dropping the older in a merge makes the state depend on the order of merges: a third site may first learn that the newer was deleted. The older is hidden instead, and shown if it is locked.
- **Two sites keep the last seal that they share.** "Every member lists a cover" would let it go while each lists only its own later one. The next transfer would then have no base, and go through the whole tree.
- **A restore point follows any change,** and not only removals. Otherwise the last point keeps the deleted objects for ever, since no policy expires a dataset's last snapshot, and a bucket that is only added to has no state from before an attack.
- **A restore point is never shrunken.** The first test of freeing space failed: the policy kept the last point from before a prune, as it would for a host that lost half its files. Programs prune as a matter of course. The floor still holds.
- **A site seals its head anew if that has expired and no member lists a cover.** The ported model found this at seed 1,346, with two sites rolled back and the third retired.

## The model

The tests of `internal/buckets/seals` drive the real rules, trees and S3 decisions through seeded histories of three sites. An oracle that knows nothing of vectors works out each state from the set of its writes.
Twelve scenarios have cuts, relaying, jumps, elections, rollbacks, rebuilds, retirement and a program that fails over. They kept every promise in 30,000 histories (`-histories 2500`).
Other tests break each of ten rules from outside the code, and demand a history that then breaks the expected promise. Nine histories are random. That for the expiry of seals is written out, since sealing a head anew now hides that fault in nearly all random ones.
The catalog, transfers and collection are modelled, and a site is one machine.

## Merges hold back writes

A site changes trees with its journal empty, so that no write escapes the test for a clash. At first the bucket's writes waited for as long as a merge took.

| Objects | Random PUTs on each side | Nodes read | Time |
|---|---|---|---|
| 1 million | 100 | 1,670 | 0.07 s |
| 1 million | 10,000 | 57,600 | 3.0 s |
| 1 million | 100,000 | 114,400 | 9.2 s |

The first version sought each key from the top, and read 2,800, 100,400 and 116,200 nodes. With it, 100,000 PUTs on each side of 10 million objects took 49 s.

With real processes and 20,000 PUTs on each side of 100,000 objects, the slowest PUT during the merge took 8.4 s with the first version, and 3.8 s after.
Three sites that wrote one bucket without a pause merged without a pause, and the median PUT took 120 ms. A bucket now rests four times as long as its last merge took. The median fell to 6 ms, and the 99th percentile from 340–420 ms to 220–250 ms.
The slowest rose from 0.46 s to 0.79 s, and a write took 2.1 to 3.5 s to show everywhere, where it had taken 1.3 to 1.4 s, under eight times as many writes.

Writes now go on after a second. If one has come when the merge ends, the site lists the result beside its own state, as if another site had made it. It then seals those writes, and merges again for only their keys.
Each round may hold writes twice as long as the last, so one ends it. Applying the journal to the merged tree would be simpler, but those writes would escape the test for a clash.
The bucket is not sealed during a round, or its old seal could expire before it became a restore point. So a round takes at most the journal's 16 MiB of writes, and after a clash each round adds a point.

A test compares 1,500 random histories with one whole merge. It found that catching up with a seal that covered ours could miss a clash, so that case begins again.
With the first hold cut to 0.2 ms, seven simulated runs of three sites kept every promise under 237 faults.

In `BenchmarkMerge`, with 50,000 empty objects on each side and four shared cores, the slowest PUT took 1.35 s with an endless hold and 1.00 s with this one, in one run each. That merge is too short to show much.
Two runs with 100,000 objects that had bytes did not end in the five minutes that they were given, on the same cores at once. The bucket of 10 million objects was not run again.

## Details that the manual leaves out

- A bucket's writes wait for a second or two as a long merge begins and ends.
- Each clash that is not dismissed delays later merges by a tenth of a second, up to five minutes, so that restore points do not pile up.
- A lock in a bucket can last up to 1% longer than a snapshot's.

## What sites do

These are the rules as they ended up, in the terms of [the format](../docs/formats/bucket.md).

| When | A site |
|---|---|
| It lists a seal that covers its own | Switches to it. Of two with the same heads, the higher order wins, and then the higher ID. |
| It lists one, and neither covers the other | Merges them and seals the result. If that drops or replaces an object of either, both become restore points. |
| It has taken writes during that merge | Keeps its own state, seals those writes, and merges that seal with the result, looking only at their keys. After a clash, that seal becomes a restore point too. |
| An operator accepts the loss of nodes of its tree | Fills each lost range from the unexpired seals and the newest restore point that has it, with the lives that its vector includes. This is no write. |
| It lacks chunks of a tree that it would seal | Fetches them from the other members. If each lacks them too, it takes the versions that need them out of `removed`, and makes no seal while `versions` has one. |
| No site lists its seal | Seals that state again. |
| It lists a descendant of a seal | Does not fetch that seal. |
| Its seal has no bucket | Keeps it for good as a tombstone, which tells a site that was rolled back of the deletion. |
| Every member lists a cover of a seal, and any two that list the seal share one | Expires it. It skips the trash. |
| Its seal's tree is not the last restore point's, and that is an hour old | Makes a restore point. A trash period under an hour takes the hour's place. |
| Every member lists a restore point | Takes out of `removed` the versions whose removal that point includes. This is no write, so the new seal has the same heads. |

The last three fall to the site that made the seal, while it is a member. Another makes the restore point if that site has not done so within two hours.
