# An incomplete index answers "present", and never "absent"

## The problem

A model that wrote none of the code killed three nodes of six at once, and left three of the five voters. The site had a leader and could store packs with two spares.
Yet each backup waited about 50 s and failed, 16 times in 822 s. With a second site, each backup and restore took as long to fail over.

A partition of the index is on three nodes, so about one in twenty had lost all its holders. The survivors took those on within seconds, but could never complete them, since that needs
every pack's trailer, and 16 of 19 packs were out of reach. The gate's lookups asked for complete partitions, even for chunks that had just been written. Each waited 15 s, and the host then tried
other nodes for 30 s, since all said that they were ready.

## The rule

A copy that the index names is real, whatever else the index lacks, because the pack table confirms it. Only "absent" needs a complete partition.

| Who asks | While a partition is incomplete |
|---|---|
| Anyone, about a chunk with a known durable copy | Gets that copy |
| A host's commit, about any other | Has the host send it again. So it does if the chunk's pack is out of reach. |
| A restore, a check, an audit, collection or a transfer, about any other | Gets an error |

Promise 1 is as it was: the gate still needs a durable copy of every chunk.

## Options

Only the last was built. The others were rejected on paper.

- **More copies of each partition.** A fourth covers this case for a third more index, and the next failure brings the problem back.
- **Pass over packs whose nodes are down, like those that are lost.** Ordinary reads would then call a chunk absent that is only away, and record a miss. The list of such packs is also limited to 8,192.
- **Put locations in receipts.** That covers what a backup has just sent, but neither its base nor a restore.
- **Refuse at once.** That is no use to a mesh of one site.
- **Let incomplete partitions answer.** It needs no new stored state, and a healthy site does no more work, since the second lookup follows only a failed one.

## What each change gains

Times are from single runs of real processes on a busy machine, or from tests on virtual time.

| Change | Without it | With it |
|---|---|---|
| A durable copy settles a lookup | A backup of new data fails after 54 s | It succeeds 4 s after the kill |
| A node indexes the readable packs behind one that is out of reach | Old chunks with a spare can't be found | They are read |
| A node that is behind moves past such packs, and calls its partitions incomplete | After a restart it indexes no new pack | It does after 3 s |
| A commit asks again for what is out of reach | A running backup fails, and so does each that resumes from its receipts | 60 MB at 4 MiB/s take 23 s |
| Lookups wait 2 s, not 15, once the nodes have been down for five | Two failing lookups take 36 s | Under 10 s |
| That, and the code `nodes-down`, which ends a host's patience after 4 s if it has another site | A restore fails over in 51 to 53 s | 7 to 11 s |

## Wrong guesses

- The first row seemed to be the whole fix, and the simulation passed. Only killing the nodes during a large backup showed that its receipts then failed every later try.
- The first mutation let an incomplete answer stand only where a durable copy is asked for. None of 44 seeds noticed, since restores and checks ask again for proof.
  `incomplete-index` lets incomplete partitions answer every lookup. With `--world storage --nodes 6 --faults kill-three`, one of 26 seeds found it.
- A pack that is out of reach may still have a readable trailer, which lies in its last data shard. A test must kill that shard's node.

## Limits

Snapshots from other sites may stay pending until the nodes return. A backup whose predecessor is out of reach gets its verdict without a comparison of their files. A running backup of a stream fails, since it can't be read again.

## An independent check

A model that wrote none of the code found no loss and no wrong answer.

| Case | Result |
|---|---|
| Three of six, or seven of twelve, real nodes are killed, and seven hosts back up edited files. The nodes return, in three runs of five without their shards, and another is wiped | All 35 new snapshots restore |
| `gc` and `check` during that outage | They fail after 64 s and 11 s, and hide nothing. With the shards back, `check --read-data` finds no damage |
| Twelve real nodes are split six to six, or four to eight, with four of the seven voters on the first side. Hosts reach both sides | Backups take 10 to 23 s. After the healing, a collection and the loss of one more node, all restore. One run each |
| A host loses 590 of 600 files during the outage, under `--keep-last 1` | It is flagged shrunken, and the good snapshot stays, in four runs of four |
| Another site takes a backup | It is not listed after 60 s, and is once the nodes are back |
| A stream is under way | It fails each time: `storage/stream-fails-when-three-nodes-die` |
| `kill-three` in the simulation: 60 seeds alone, 131 with rot, crashes, power cuts and empty disks, and 86 on twelve nodes with `cut-node` and `flaky-network` | None fails. `kill-three` waits for the drill's other faults to heal, so only the simulation's disturbances can overlap it |
| Six safeguards of the index are taken out in turn | `TestAnIncompleteIndex…` or `TestAnIndexThatIsBehindMoves…` fails for each, three times of three. With none out, both pass 40 times of 40 |
| The node never answers `nodes-down` | `TestAReadThatNeedsThreeDeadNodes…`, which is new, fails |
