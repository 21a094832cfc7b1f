# Collection goes on without a node

[The run at Halvard's counts](full-counts.md#collection) and [the drill](core-recording.md) each left collection waiting for something that it did not need.

## An open backup and a node that is away

An upload whose chunks the site already has stores nothing, so its backup relies on the packs that have them, garbage or not. Each node remembered those packs, and the sweep asked all nodes.
If one did not answer, or had restarted, come or gone since the backup began, the backup counted as relying on everything.

`test/collection` confirmed that guess on four real nodes. With a stream open and one node killed or paused, all 56 calls of `gc` in two minutes freed nothing. Now the first frees the garbage, and the stream is saved.

| Option | Verdict |
|---|---|
| Leave out a node that is away | Loses no snapshot, since the gate checks every commit. But a stream can't be sent again, so its backup fails |
| Each node writes its packs to the log every few seconds | The same, for the last seconds before a crash |
| Tell a second node too | Two nodes may be down, and a rolling restart forgets all |
| The host keeps the list | It would learn what the site already had |
| **The log has the packs before the host has its receipt** | One more entry for an upload that finds chunks in an older pack which its backup has not used yet |

I built only the last. The entry is made beside the upload's write. The log refuses it if a pack has been condemned since the lookup, and the host then sends that upload again.
So a state that has a condemnation has all who rely on that pack, and the sweep asks nobody. A row has a bit for each of 1,024 packs, so a commit deletes at most one row for each 1,024 that the site has written.

Three nights of `mixed --scale 0.05` took the nodes 13.4, 11.6 and 10.6 s of CPU before, and in turn 10.7, 12.0 and 10.9 s after. That was on six busy cores, where a few percent would not show.

The simulation now knows every receipt, and fails if a site with room drops one's chunk while the pin is open. `unrecorded-reliance` is found by the first seed of `--world reliance`.
`late-reliance`, which takes away the refusal, was found by none of 70 seeds that held up steps at random. With a disturbance that holds up that very entry, the first seed finds it.

A restore, and a backup that resumes with the receipts of an earlier run, still keep all that is condemned while they last. Nothing that was written since the oldest open backup began is freed. A pin ends after 72 hours.

## A node that lags

A node counts as up while it appends to the log, however far behind it is in applying that. Every order waits until its node has applied what the leader had.

| Option | Verdict |
|---|---|
| A limit on each order's wait | Misses the waits further in, such as for its own proposals. And every attempt pays it again |
| Count it as down for all purposes | Would help the nights too, but starts repair and moves the index for a node that is only slow |
| **The leader watches what each node has applied, and gives up its calls to one that lags** | The attempt ends as it does when a node stops, and the next goes on without it |

A node lags if it has not applied what most had 5 to 10 s ago. So a site that is slow all over has no laggard. The time decides only who works, and nothing about what is dropped.
A mark waits five minutes for a laggard that holds the last copy of some marks, since it would have to begin again.

My first version took 90 to 102 s of virtual time in the test, with a node that applies nothing for an hour. The orders went on, but each drop then gave all nodes 30 s to free the space. That wait now leaves laggards out too.

## An operator's wait

Each round of [covering](late-snapshots.md) had ten seconds, and the rounds went on while each had fewer snapshots. A test in which each takes 9 s made `gc` wait 45 s.
The mark's fetching and all covering now share one allowance: ten seconds, or as long as the collection has marked and copied. If that is spent while an operator waits, the sweep stops, even in the middle of a round.
`gc` then names the snapshots and their sites. The packs stay in the queue, and the next automatic sweep has no such limit.

In a drill of two sites of six (seed 77102, four minutes, all faults), the slowest of 34 calls then took 45 s. Its site had changed leaders twice, and each had begun with a whole allowance.
So what an operator has already waited now comes off the ten seconds, down to three. With two sites of nine (77101), no collection took over 19 s, and there was no violation.
Four of the 42 calls still took 31 to 46 s. During each, the leader or the whole site was stopped. Nothing bounds a call while leaders keep dying.
