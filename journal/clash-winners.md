# A clash kept what the winning index names, and no longer does

Release 0.6 has the rule that the sections from [The problem](#the-problem) on describe. It is undone: a merge makes no write of its own.

## Why no merge is right

Two sites share objects A and B, and an index. While they are apart, one deletes A and writes an index that names B. The other deletes B and writes an index that names A. Each side is sound. Nobody wrote A or B, so both deletes must stand. Either index then names a missing object, and the store can't write a third.

So a store can have two of three things: deletes that stand, an index that names only what exists, and no operator. It gives up the third.

| Option | Verdict |
|---|---|
| Mend the rule for winners, by marking its copies | "Has won" belongs to a pair of states and not to a write, so three sides depend on the order of their merges. Of a recorder's 102 flags, 75 were the rule working as written |
| Use it only in buckets that look like pgBackRest's | A guess, which keeps every fault for those buckets |
| The side that deleted more wins the index | It restores the old primary's database without a word, and fails the case above |
| **No writes in a merge, and `bucket revert`** | Any order of merges gives one state. pgBackRest needs an operator after such a failover |

The rule had caused [one loss and four wrong answers](bugs/merges-wrote-objects-again.md).

## Which restore point to take

Sites catch up in steps, and each step of a clash leaves two points. In one failover only four of eight gave every row. "The newest point of the site to which the host moved" is not enough: once that site has merged a part of the other's deletes, its newest point is broken too.
So `seals.Sides` picks them by their vectors. It leaves out a point that has two states which were written apart, and one that another side covers. `status` names what is left.

A revert also removes the logs that the database has archived since the merge, of which it has no other copy. So the manual copies back what is missing from the state before the revert.

## The problem

pgBackRest made two full backups at one site during a cut, and expired the first. Its database then failed over to the other site, and made an increment on that first backup. The merge took the later `backup.info`, and also the first site's deletes. So the bucket listed only backups that could not be restored. Both states were in restore points, but the operator had to find the right one and copy it back by hand.

An [earlier model](bucket-trees.md) had shown that a clash must not simply undo deletes: an index that returns during a prune loses its data afterwards.

## The options, in a model

The model has three sites, cuts, relaying, one slow clock, and a host that fails over. Each row plays the same 5,000 histories of 100 steps, and counts those whose bucket ends with an index that names a missing object.
The first two programs were in the model already. The third was added to look for harm.

| The program | Broken with the old merge | Rule A mends, breaks | Rule B mends, breaks |
|---|---|---|---|
| Rewrites one index, as pgBackRest does | 101 | 92, 0 | 93, 0 |
| Gives each index a new name, as restic does | 287 | 0, 0 | Not run: no key is written twice |
| Does that, and also rewrites a status key | 288 | 91, 16 | 98, 14 |

- **Rule A:** if each side has a current object under one key that the other has not seen, write again what the winner shows and the merge lacks.
- **Rule B:** the same, and the loser's object need only have survived. That covers a loser whose writes arrive in steps, with its index in one and its deletes in the next. Real sites catch up like that.

The eight histories that rule B leaves broken in the first row all have another site's writes arriving in the middle of the program's run, against which nothing is promised.

The harm in the third row needs three sites. One merge writes an old index again, while a third site prunes that index and its data. The new write outlives that delete. It comes only with a clash that is reported, and whose sides are restore points.

Rule B is built, since it mends seven histories for each that it breaks even in the worst row. Because it can do harm, and does nothing for restic, `bucket revert` takes a bucket to either side in one step. Both use one piece of code, `tree/again.go`, which makes its writes by S3's rules.

## How the writes are made

- **In the merge's own step.** Copying through the S3 door afterwards would show the index without its data for a while, and a crash in between would leave it so.
- **In a log of their own.** A merge can run beside the site's writes, so it can't take numbers from the site's log: a later write would claim to have seen it. The log's name is a hash of the two sides, so two sites that merge the same seals make the same tree. A site of release 0.5 merges without the rule, and then switches to the seal that has these writes. So this needs no format.
- **As new versions.** My first try gave a copy an ID that derived from its original's, so that copies made by different merges would be one version. The seeded model of the real code refuted that at seeds 240 and 506: a copy that a client had deleted came back under the same ID. Each copy now has its own ID.
- **Only if the two objects differ.** Otherwise two copies of one object would count as a key that both sides wrote. Equal indexes also name the same objects, so nothing needs to return.
- **Only for puts.** A lock also gives a version a new life, and at first [that counted as a write of the key](bugs/mixed-sites-bring-objects-back.md).
- **Not in a shared bucket,** whose merges nobody is told of, and never a lock of restic.

## What it costs, and what is left

A clash with a winner reads the difference between the winner and the merged tree once more. Other merges do no more work. What is written again takes no new space, but its program may never delete it, since it no longer lists it.

In a bucket with versioning, old versions always survive, so the tree can't tell an index that lost from one that was overwritten. There only rule A applies.
