# The writers of one key take turns

## The problem

[The rule for late requests](late-requests.md) refuses a write to a bucket with versions if a later arrival has overtaken it. In `BenchmarkOneKey` that hit 61% of the tries of 32 writers, and 11% with four. Release 0.5 refused none.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| The node finds its client still there, and tries again with a new position | An open socket only shows that no hanging up has been heard. If that was lost, the write undoes the later one |
| The same, but only within a second of its arrival by the leader's clock | It bounds the harm, and is again a guess from a timer. The promise would need another exception |
| The node proves that its client lives, by sending `100 Continue` and waiting for TCP's acknowledgement | A proxy acknowledges for a dead client. A delayed acknowledgement takes 40 ms, in which a busy key changes again |
| The version is filed beneath the newer one | A listing of versions could show the newer without it, and later with it, which is not linearizable |
| The leader holds a request back until the earlier arrivals have come | A node sends one request at a time for a bucket. Two nodes' requests could each wait for a write that queues behind the other |
| **A write waits for its turn before it joins a request** | The rule is untouched. The timer decides only who is refused, never what is undone |

The leader gives the turn with the position, so a write with none ahead makes no further call. The turn ends as the leader begins to decide the write, and the next write is sent while that one is committed.

A request that fails before it is decided gives its turn up. Otherwise a refused `If-None-Match` would delay its client's next write by a second.
A turn lapses after a second without a word from its node, together with all of its node's for that key. So a paused node costs the key one second, however many writers it has.

Buckets without versions have no turns, since an overtaken write counts as the earlier one there.

## What it gains and costs

`BenchmarkOneKey` with versions, with turns switched off and on in the same code, alternately, on 8 shared cores at a load of about 70:

| Writers | Off: PUTs a second | Refused | Most tries | On: PUTs a second | Refused |
|---|---|---|---|---|---|
| 1 | 130, 145, 177 | none | 1 | 202, 173, 88 | none |
| 4 | 343, 514, 450 | 9 to 10% | 5 | 478, 336, 446 | none |
| 32 | 498, 711, 473 | 58 to 60% | 26 | 472, 320, 420 | none |

So one key takes about a quarter fewer writes from 32 writers, and a third of what it took without the rule for late requests.
With 24 writers at a load of 140, about 2% of the tries were refused, with nodes paused or not. The slowest writes took longer than a turn lasts.

## Slow writes

At first a turn lapsed a second after it began. So a write that needed longer, such as a large copy, was refused at every try on a key that others kept writing. The timer could not tell a slow write from a paused node.

| Option | Verdict |
|---|---|
| A longer turn | A paused node would hold the key up for as long |
| The slow write takes its position once its work is done | If its client's hanging up was lost, it would undo that client's next write |
| **The node tells the leader four times a second that the write is still under way** | Chosen. A write of under a quarter of a second sends nothing more |

The price is that the key's other writers wait for the slow one. They give up after 30 s, so a turn can be kept for only 20 s. That counts from the write's arrival, so the waits for several slow writes don't add up.

On virtual time, a write of 10 s beside three writers that never pause is now confirmed, and none of theirs is refused (`TestASlowWriteIsNotRefusedWhileOthersKeepWritingItsKey`).
A write that needs over 20 s is still overtaken. So is one key of a request that deletes many, which takes no turn.
