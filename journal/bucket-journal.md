# Confirming writes to a bucket

A write must be decided and made in one step, at most once, and any node must then show it. Deciding needs the bucket's tree, which is on disks, and applying a Raft entry must never wait for those.

## Who decides

Only the last option was built. The others were rejected by argument.

| Option | Verdict |
|---|---|
| Every node decides as it applies the entry, which carries the tree's records of the key | S3's rules would become part of the log's meaning, so each could never change. Every node would also pay for every decision. |
| The client's node decides, and the entry fails if the key has changed | A busy key is in every node's batch, and the leader's own batch would always win. |
| The leader decides each bucket's requests in turn | Chosen. Nothing conflicts, and a merge holds writes back with a lock. It costs a hop, and the leader used 2.3 times a follower's processor time. |

The entry still names the revision on which it was decided, so safety rests on no lock. A refusal goes through the log too. Otherwise a conditional write that was sent again after an election could be refused because of its own first copy.

The log keeps the tickets of its last 65,536 requests. At first it kept no answers, so a request whose answer was lost got a 503. [That was a bug](bugs/stopping-leader-fails-writes-that-were-made.md).

## Pages, and an overlay in memory

A request's writes are one opaque row. A node that reads the bucket builds a copy-on-write B-tree of them. A row for each key would cost every node two writes more, and each read would step over the rows that seals had deleted.

## Small PUTs

`BenchmarkSmallPuts` in `test/buckets` offers 3,000 PUTs of 4 KiB a second, and times each from when it was due. Six nodes and the client had eight cores, which other work shared. The target is a p99 of 250 ms, which only [runs on a quiet machine](bucket-speed.md#small-puts) have met.

| Code | Machine's load, on 32 cores | Data on | PUTs a second | p99 | Nodes' processor time for a PUT |
|---|---|---|---|---|---|
| First version | 49 | tmpfs | 2,295 | 2.6 s | 2.33 ms |
| No trial of a small, unconditional PUT | not noted | tmpfs | 2,961 | 346 ms | 2.08 ms |
| Names of keys checked without allocating | up to 160 | tmpfs | 1,277 and 1,828 | 20 and 9.7 s | 1.89 and 1.85 ms |
| The same | up to 160 | disk | 1,863 | 6.2 s | 1.93 ms |

The trial made every node fetch and decode the leaves of every seal. At 1.9 ms, the target needs 5.7 cores. The profile is now flat: system calls take 16%, the two calls to the leader for the quota about 8%, and the leader's lookups 5%.

## Reads in a large bucket

`BenchmarkReads` in `internal/buckets` reads in turn from 10,000 and 10 million objects, through S3, on three nodes in one process. Its disks are in memory and its objects share 1,000 bodies, so it counts no seeks, and the index is small.

| Blocks of a seal's nodes | GET | Page of a listing | Stored for 110,000 objects |
|---|---|---|---|
| Up to 256 KiB, as for backups | 1.84x and 1.96x | 1.21x and 1.19x | 13.2 MB |
| One node each | 1.28x and 1.39x | 1.24x and 1.30x | 14.4 MB |

Four of those megabytes are bodies. The guess was that the deeper tree cost the time. But 70% of a lookup went on expanding and hashing the rest of its leaf's block. Other sites store the nodes as they arrive, and were not measured.

## What the tests found

- Collection waits two seconds for the pins from before a condemnation, and the pins of requests lasted a little longer. So under steady writes each run left its packs to the next. Shorter pins doubled their entries in the log. Now a condemnation closes them.
- Taking the catch-up out of reads did no harm in 83 simulated runs, because the check of the access key catches up too. With both out, a run found it at once. So did runs without the journal's marks, its proofs, or its emptiness at a switch.
- Seed 11 showed that [a site whose transfers hang held up the others' history](bugs/hung-site-holds-up-history.md).
- Porcupine did not finish one history in two minutes. Requests pile up at a paused node, so the load now moves to new keys once eight operations are open.

## Deleted buckets

A deleted bucket keeps its last seal and three rows for good, so a key can grow the catalog by that much with each new name. Only that seal's vector says that the objects were deleted. The last two options were built.

| Option | Verdict |
|---|---|
| Keep the vector in a smaller row | The same leak in another table. |
| One vector for all of a host's deleted buckets | Numbers would have to be comparable across buckets, and a write that is stuck unsealed could then pass for deleted. |
| Free the restore points with the bucket | A stolen key could then undo the floor. They stay, and `bucket list --deleted` finds them. |
| The seal goes after the last restore point | Built in "Clear a deleted bucket away after its last restore point, and list those that have some", and taken out again. |
| The seal stays as a tombstone | Chosen. It holds no data. |

The clearing lost because it traded a small leak for a wrong answer. A site that was later rolled back to before the deletion brought its old bucket back, and merged it into a new one of that name. The other sites had nothing left to tell that from lost writes.
No wait makes it safe, since a copy of a site's disks may be of any age. It also needed a row of numbers for all dropped names, or a bucket that was made again would have reused them.

`TestADeletedBucketIsFreedAndNoRollbackRevivesIt` plays that rollback on real nodes, and fails with the clearing. It also checks that both sites free the data once the restore points are forgotten.
