# Checking the cold start exhaustively, and settling the voters

## The problem

The [cold start](restarts.md) had three separate proofs and only examples for tests. A site that had restarted with four voters [needed all four](bugs/four-voters-need-all-four.md), for want of a fourth proof.

## The model

`coldstart_model_test.go` plays every history up to some length against the real `planEpoch` and `membership.apply`, and then tries every cold start.
A step is a commit on any least majority, a join, promotion or demotion that is committed or reaches only the leader, or a cold start that ends after the pledges, after the founder's entry, or after a commit. A cold start counts as two steps.
A leader may count by the voters before the last change. One disk may once come back empty, or as any earlier copy. Nodes that no step has told apart are tried once.

| Nodes | Steps in the test | Plans checked | Steps with `-deeper 1` | Plans checked |
|---|---|---|---|---|
| 3 | 4 | 144,654 | 5 | 2,901,054 |
| 4 | 3 | 37,161 | 4 | 1,338,687 |
| 5 | 3 | 94,985 | 4 | Not finished |
| 6 | 2 | 2,357 | 3 | 236,285 |
| 7 | 2 | 16,052 | 3 | Not finished |

A second test takes four rules away in turn, and the model finds a lost commit for each.
It leaves out `node recover`, nodes that are added or removed, the ending of a node that stays silent, and rival leaders within one epoch. It is no proof for longer histories.

## What it found

On the unchanged code it found a lost commit in sites of three and four:

1. b and c commit the demotion of a, and c applies it.
2. A leader that has yet to apply it commits an entry on a and b.
3. The power fails. a stays silent, and b comes back empty or old.
4. c knows of two voters, and both answer. It restarts the site without that entry.

That is one lost disk, which a site promises to survive. It needs a to return, and the leader to change, in the moment of the demotion, and I have not shown it on real processes.

## The fix

Both this and the four voters come from one doubt: a leader may be one change behind its log. So the leader now follows each change among the voters with one that changes nothing.
Whoever has that entry has applied the one before. Once it is committed the voters are *settled*, and each commit is on a majority of exactly those. An epoch's first voters are settled too, since it has had no others.

Settled, three of four voters or four of six restart a site. Two voters that are not settled wait for the one that was just demoted.

| Option | Verdict |
|---|---|
| Mark only an epoch's first voters | It mends the script's case, and not the loss. |
| Keep the number of seats constant, with joint changes | Not built. A site of three still needs its demotion, which is where the loss was. |
| **Settle after each change** | It costs one entry for each restart of a voter. |

**Four voters that are not settled cannot go without one.** b, c and d commit the demotion of a. A lagging leader commits on a, b and e. Then c, d and e answer, and e is empty. They are three of the four voters, and none has that commit.
So a power cut in the milliseconds between the two entries still needs one node more. So does the first cold start on disks of an earlier program, which also keeps the old rule for two voters.
