# A site that is rebuilding

## The problem

[The last check](final-check.md#a-site-that-became-retired-again) ended with a drill in which a site became retired again, and
a guess: that rebuilt sites call themselves healthy too early. The guess was right. Twelve snapshots of 5 MiB were confirmed at
four sites, the links were slowed to 20 Mbit/s, and each site in turn was wiped as soon as the last was healthy.

| | Healthy after | Listing then | Left at the end |
|---|---|---|---|
| ab4c962 | 0.7 s | 0 | 0 of 12 |
| With the rebuilding state | 17 to 22 s | 12 | 12 of 12 |

The drill did the same within a minute, so the record that took the site back can well have been lost with all four. That
run's history is gone, so this is an explanation and no proof. The deeper fault was that records come in the order of history,
and the site acted on each: a host not yet revoked, a policy not yet replaced, a snapshot not yet forgotten.

## Keeping half a history from having an effect

| Option | Why not, or why |
|---|---|
| Refuse everything until the replay ends | A rebuilt site must take backups, and the replay may take hours. |
| Replay into a second set of tables, and swap | Backups made meanwhile are in the first set, and the merge is a second way to catch up. It also leaves revocations last. |
| Copy a peer's tables | They hold that peer's own view, and nothing in them is signed. |
| Send the present ahead of the history | Chosen. |

Settings and members already resolve by stamp, so a *summary* of their present values makes every older record a no-op when it
comes. That leaves snapshots, and for those it is enough that `Pending` yields nothing half way.

My first version wrote the summary's settings into the tables for good. The simulation found in 2 of 400 seeds that the sites
then disagreed, when the only holder of the record was rolled back. Signing such settings anew would have undone later
changes. So the records' own value is now set aside and put back at the end, and only revocations are signed anew.

I also held back fetching whenever any peer was known to have more records. In a new mesh, a site that was cut off just after its
greeting then stopped the other two from copying, in a third of the runs of one test under load. Only a peer that is whole and
has had snapshots counts now. Two rebuilding sites whose one source dies half way still wait for it, or for its retirement.

## Whose copies count

No new record was needed. A log begins by saying what it holds, and corrects an old claim before it acknowledges it. So a claim
that an unsynced log of its site has not acknowledged is void. I first wanted to ask which of a site's logs is the current one,
but that depends on the order of arrival. The rule as chosen can doubt a true claim for a while, if two logs in a row are
unsynced. That only understates the copies, and such a site is still asked if no other is.

## New, or wiped and cut off?

Nothing in an empty data folder tells. Always waiting is honest, but a firm that opens its first site weeks before the second
would have no healthy site, no report and no enrolment. Guessing from the age of the kit trusts a clock. So the kit puts a mark
beside `node.toml`, which counts only if the node can remove it. A folder that is copied from the old kit again brings the mark
back, and such a site was wrongly healthy while it was cut off. Its nodes then hold the very bytes of a new site's, so only something outside them can tell.

| Evidence | Verdict |
|---|---|
| None: always wait for a first contact | Exact, but a first site that runs alone would need `site is-new`, which breaks scripts for the first release. |
| The peers refuse connections, rather than stay silent | A guess in both directions: a firewall refuses, and a machine that is not built yet is silent. |
| A note elsewhere on the machine | A node would write outside its folders, and a destroyed site has new machines. |
| The mark is over a week old | Chosen. A wrong clock only makes a new site wait, and a real disaster comes later than that. |
| The caller of `status` has known the site on other disks | Chosen. It is proof, and the operator who is about to act on `healthy` is the one who has it. |

What remains is the first week, with a caller who has never asked before, or one who lists before asking for the status.

## When a rebuild ends

At first it ended once each snapshot known at the start was here or lost. The simulation then showed a site healthy without two snapshots
whose only other holder had its disks away. That holder had hidden them, which in the records looked just like a wiped site's word that it never had them.
The difference can't be derived: a checkpoint drops the earlier claim, and damage is often found before a new log is synced. So the record now says which it is,
and a rebuild waits for damaged snapshots until they return, are forgotten, or their holder is wiped or retired.

Backups made during a long rebuild were not waited for either. Waiting until nothing is pending would never end under load. The goal is now moved on twice,
as a virtual machine's migration copies its memory in rounds, so it is exact if the backups have stopped. No state of the rebuilt site can make
the next safe to destroy while that one takes backups, so `status` also counts what is only at each other site.

## Which sibling is the latest

`Order` is a Lamport clock, and an empty site's starts at zero, so its first backups lost to all that it had forgotten. The same
happened to a host that failed over, in a partition, to a quieter site. In both cases the site now raises its clock to the time
in microseconds. Any value keeps cause and effect, so a wrong clock makes siblings no more arbitrary than they were. Doing it at
every cold start was worse: the restarted site's backups then beat later ones made elsewhere.

`latest` asks every site at once, and not only the first. A site's own knowledge is not enough, since a host may reach two sites
that can't reach each other. That costs the round trips to the farthest site, and up to 3 s if one is silent.

## What was run afterwards

The drill with the failing seed 60102, all faults and extras, and three nodes a site, had no violation in four minutes: 4,520
backups and 68 faults. The run that failed had six nodes and took 24 minutes to fail, and was not repeated. Sixteen seeds of the
whole-mesh simulation, with 99 sites destroyed or rolled back, had none either. Earlier seeds had found a sponsor that could
not finish its rebuild after losing the record of a newcomer, and a newcomer that took itself for all sites in `--wait-for`.

## Upgrades

A node may apply entries that the last release wrote, and must get the same state as the nodes that applied them then. So the
rebuild is one row that only new commands create, and every new rule is inert without it.

## How long a rebuild takes under load

The drill with all extras keeps eight cores at a load of 80, and gives a destroyed site four minutes. Once a site's `status` said that its leader was not answering.
The leader was well. Status gave a node two seconds to apply what had been committed, and during a replay followers are further behind than that. It now waits for as long as the node hears a leader.

A profile showed that a replay is bound by one chain: check a batch's signatures, commit it, apply it. All three peers sent the same backlog in step, and each copy went down that chain.
Now a link yields while another is ahead, and waiting batches check their signatures side by side. Three smaller causes went too: a link's timeout doubled with every cut and never
came back while it was busy, steady expiry starved the step that ends a rebuild, and a checkpoint waited for ten thousand freed snapshots.

| Drill of 30 minutes, on machines that differ in speed | Records replayed a second | Slowest rebuild | Violations |
|---|---|---|---|
| Before, seeds 60102 and 71503 | About 600 to 750 | Over 240 s, and 232 s | 1 each: that rebuild, and a `gc` of over a minute |
| With one link at a time, seeds 60102 and 82417 | About 1,100 | 179 s and 205 s | 0 and 0 |
| With earlier checkpoints too, seed 60102 | Not measured | 141 s | 0 |

The margin is small, since the history grows with the drill's own speed. Half of the time is fetching, at 40 to 110 snapshots a second, and its profile is flat.
Checking only each run's last signature, as the hash chain allows, would let a relay pass on records that the next site refuses, so it was not tried.

Two later drills, seeds 93551 and 60102, each left one snapshot pending for good. I first took that for a call that hung, and gave checks a time limit (cf549d5, since reverted).
The histories showed otherwise: each was one of two snapshots that a single backup had made, after a failover or a rollback. The scheduler found transfers by the backup's key, so
when both became pending together the second took the first's place.

## Details that the manual leaves out

- If one set of node folders is started twice, once on empty disks, the set that started last is the site.
- A site that is started on its old data keeps all its snapshots if parity covers the lost disks, and either most voters or no nodes have their data folders.
- An empty site waits for every node that it last had, since any of them may still have the data. A mesh's only site refuses to start empty until the operator deletes the files that `status` names.
- If disks from before a rollback return, either history may have backups that the other lacks, so the nodes keep both. A node sets its data folder aside by itself in three cases: the site never restarted as a whole between the copy and that disk's last use, the node is no member, or all other members answer with the site's data.
- If a node or disk was away when a site found a snapshot lost, the rebuild of any other site waits until that node or disk is back or removed.
