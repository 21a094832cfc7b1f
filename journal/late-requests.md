# A request says what it had seen

## The problem

A node guessed from sockets and timers whether a request's sender was still there. [Each](bugs/interrupted-backup-becomes-latest.md) [fix](bugs/commit-sent-into-a-cut-becomes-latest.md) [shortened](bugs/paused-node-undoes-later-s3-writes.md) the window.
Five tests showed what was left: a late commit became `latest`, two kinds of late S3 write undid a newer one, `--wait-for` counted a destroyed site, and an object was dated after an edit that it lacked.

## Commits and commands

Each log entry for such a call names its objects, and a position at which the caller still waited. The log refuses it if one of them has changed since.

| Option | Verdict |
|---|---|
| The commit names the next `Order`, and the host repeats it when refused | The prototype, of 36 lines. It scans the dataset and covers no command. Each repeat checks the whole tree again, so a commit that takes a minute never passes a small job that runs more often |
| Every request gets a field | The next request forgets it, and some requests are stored in the log as they are |
| One object for all commands | A distant operator never gets through beside a script, [as has happened before](bugs/interrupted-floor-off-beats-a-later-on.md) |
| **The node asks over the open connection, and proposes the same entry again** | No handler runs twice, and no client code knows of it. The window is one round trip, however long the work before it took |

A commit brings the position from its `Begin`, so the usual backup is never asked. A command is asked once, for its entry in the audit log.

Objects share 65,536 slots for each kind. A collision costs a round trip, so the table needs no eviction. With one table for all kinds, a `forget` of 10,000 snapshots would collide with nearly every run of a night's commits.
A commit that arrives from another site marks its dataset too. Without that, a stalled site still passed the host that had moved on.
A disk is added outside the log, so its node checks the position under a lock.

A client says in a frame that release 0.5 ignores that it answers such questions. That release's clients and sites still need [the end of a run](fencing.md#the-request-that-waits-in-a-socket), so that code stays until they are gone.

## S3

An S3 client can't be asked. Its node gets a position from the leader once the last byte has arrived, while the bytes are still being stored, and looks at the socket after that.

| Option | Verdict |
|---|---|
| The node takes a new position and tries again | Wrong if the hanging up was lost, which is the case to mend |
| The position is the log's, and any change since refuses the write | A busy key always has a write under way, so a second writer nearly always loses. Writes that arrive between two entries can't be ordered |
| Any change since makes an unconditional write the earlier one | Not linearizable if that change was conditional: it would have failed |
| The same, but the earlier write is dropped | A confirmed object would be in no restore point, so it is filed as removed |
| Slots, as for commands | A collision would lose a write |
| A ring of changed keys in the state | Rows for each write on every node, and a slow copy outlasts any ring on a busy site |
| **The leader numbers arrivals, and remembers the last for each key. For the rest it reads the bucket** | No row in the state. Only a write that arrived *later* counts against another |

The leader remembers 65,536 to 131,072 objects. After an election, beyond that memory, or when another site's writes have come, it looks for a write of the key that the position lacks, and answers 503 if there is one.
That is two seeks in the tree. After an election it also reads the bucket's unsealed pages, once for each entry that needs them.

Two wrong guesses:

- I took the tree to show every recent delete. A table test failed on a delete before an election, since a restore point had emptied the folder of removed versions. So restore points are asked too.
- My first mend refused every write across a new restore point. The test of writes during a clash then saw new keys refused.

A delete of a key that does not exist leaves no trace in the bucket, and neither does a part. At first only the leader's memory covered those, [which an election wiped](bugs/late-put-undoes-a-delete-of-nothing.md). They now use the slots.

What no position can mend is a request that the network delivers after its client has left. Clients that gave up after 0.7 s, behind cuts of 2 s, wrote again by another route. 41 of 931 such writes then undid the later one.
The likely cause is that TCP sends the request again before the segment that hangs up.

## Dates

[Dating by the signature](bugs/sync-never-sends-edit-made-during-a-relay.md) failed on slow clocks. But the node's kernel knows how long a request has lain in its socket, and how long the handshake before it did.
So an object is dated back by that wait, and not beyond its signature. The signature can only make the date later, which keeps a connection that was opened in advance from counting.

The kernel gives the time of the last byte that it took in, and is asked before the first read. So a body that trickles into a paused node's socket counts from when the socket was full. A machine that is frozen with its kernel is like a slow network.

## Waits

[The bug](bugs/wait-for-counts-a-destroyed-site.md) needs a commit that is answered with another site's snapshot. Only then does the host name the other sites that were on record, and its site counts each once it has answered afresh. Other waits cost nothing more.

## What it costs

The rule was switched off and on in the same code, alternately, on 8 shared cores of a machine at a load of 100 to 130. So differences under a factor of two mean nothing here.

| Benchmark | Off | On |
|---|---|---|
| `CommitsOfOneDataset`, one backup, ms | 6.8, 8.9, 8.1 | 8.1, 7.4, 6.4 |
| 8 at once | 68, 49, 34 | 39, 42, 33 |
| 64 at once | 2,254, 1,349, 1,387 | 1,330, 1,176, 1,515 |
| `SmallPuts` at 1,000 a second, median in ms | 59, 162, 45 | 135, 56, 39 |
| Its CPU for each PUT, ms | 5.3, 3.5, 6.0 | 4.0, 5.5, 6.5 |
| `OneKey` without versions, one writer, PUTs a second | 208, 102, 45, 100 | 138, 99, 84, 88 |
| 32 writers, of which none is refused | 1,753, 479, 495, 914 | 774, 401, 605, 812 |
| `OneKey` with versions, 4 writers | 586 | 428; 11% refused; at most 4 tries |
| 32 writers | 1,485 | 421; 61% refused; at most 19 tries |

By count, a backup writes two small rows twice, and a command takes one more round trip. A write to a bucket takes a share in one call to the leader, and a request to S3 two more system calls.

The last row was the real price. Those writers send again at once, where real clients back off, but one with three tries could fail. So they now [take turns](turns-of-one-key.md).
