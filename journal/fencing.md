# Decisions that come late

## The problem

Three nodes, 2,800 files of 20 KB, three backups. Forget the first and collect; pause the leader as the copy begins; forget the second and collect under the new leader; resume the old one
while that copies. On ab4c962 the kept snapshot lost 1,574 or 2,590 of its 2,590 files in 7 of 8 runs. It stayed listed.

The old leader's `Drop` was right when it was decided. It committed in the middle of the next collection, which had left the second copies out of its sources because the first held
the same chunks, and whose copy skipped a vanished pack in silence. The package's comment had said that an old leader "can do no harm", and a test ran two collections
at every *step*. The fault lay inside a step.

My first eleven runs lost nothing. The recipe needs a leader that is not the node that copies, and no client that retries its `gc` at the new leader.

## Three defences, each enough for this fault

| Defence | Also stops |
|---|---|
| The entry carries the term in which it was decided | Any late command of any leader |
| The drop has its own proof, from the pack's trailer, the marks, the index and the table | Any bug in the copy. It relies on the marks, as everything does. |
| A source that has gone is an error | Little else, but it costs nothing |

With all three the same recipe lost nothing in 12 of 12 runs.

## Where the fence lives

| Option | Verdict |
|---|---|
| A term field in each destructive command | The next command forgets it, and each needs a new encoding |
| Check leadership just before proposing | The pause can come between the check and the proposal |
| Forbid forwarding of proposals, as some Raft libraries can | Every node proposes packs and commits. And the old leader may be elected again. |
| **The context of `WhileLeader` carries the term, and the entry's envelope takes it** | Covers what nobody thought of, since every loop already runs under that context |

An entry that the old leader appended in its own term may still be committed by the next. That is safe: it precedes the new leader's first entry, and the new leader begins work only after applying that.

Repair decides at any node, and a follower's pause changes no term. So `Decide` also notes a position, and the leader logs each node that it finds absent. Any change among the nodes then voids the decision, which is made again.
One position for the whole site is cruder than one for each node, but a decision that a pack is lost depends on the other nodes as much as on its own.

## The request that waits in a socket

I thought that complete, and the simulation showed within the hour that it was not. A `forget` sat unread at a paused node. The client repeated it elsewhere, the operator undeleted the snapshot, the node woke, and
it decided *afresh*, with a valid mandate, to forget it.

| Option | Verdict |
|---|---|
| Remember each call, and refuse its copies | A row for every commit. A call that makes several entries, and fails halfway, must be repeatable. |
| Number the attempts, and let the highest win | The first attempt may be the one that answers, while the second is stuck |
| A deadline in the request | A wrong clock would then cost data |
| **A client that left an attempt unanswered ends its run in the log** | One more call and one row, only after a fault. Entries grow by 8 bytes. |

What remains: a command that is interrupted, or gives up on a site, cannot end its run there. Its outcome was unknown to the operator anyway. [A later rule](late-requests.md) covers that too.

## Replicas that differ

A panic in a command used to become a refusal, on the theory that all members hit the same bug. One that is local to a node then forked the state unseen. A member now stops. The price is that a bug which all of them
hit stops the site until it is mended.

A running hash of each entry's writes would be nearly free, but says nothing of the rows that are already there. So members hash their whole state, from a snapshot at an agreed entry, for at most a five-hundredth of the time.
Stopping the odd one out would be simplest, but members can differ innocently after an upgrade, when one has applied an entry under the old code and another under the new. So it leaves the group
and joins again, and the leader cuts its log so that Raft has to send the state.

## An idle node

It used 10.0% of a core (mean of 12 nodes; the leaders 13.6%), nearly all of it in waking up: a dozen loops at 50 to 250 ms, ten heartbeats a second to each follower, and five probes a second from each node to each other.

| Step | Mean | Leader |
|---|---|---|
| Raft, the probes and the index slow down after two quiet seconds, and any entry or change of nodes wakes them | 4.1% | 7.2% |
| The roster and repair too | 2.7% | 5.2% |
| Cheaper calls, and the new keeper and director | 1.7% | 2.4% |
| The remaining loops share one beat, which is aligned across nodes by the wall clock | 1.3% | 1.7% |

Each is the scheduler's count of run time over 20 s, for sites of six on a busy machine. Waking on an entry is what makes this safe: the first proposal of a backup restores the short timeouts.
