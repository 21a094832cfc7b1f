# Restarts: every run is a new Raft member

## The problem

`serve` must take an empty disk, or an old copy of one, with no flag. Raft's proof assumes that a node remembers what
it synced. The hard case: the last commit is on the leader and one follower, that follower comes back on an old disk,
and the leader is gone. Plain Raft elects one of the two that remain, and the commit is lost without a sign.

There is a smaller trap, even with the leader alive. It remembers how far each follower's log matched, and etcd's Raft
never lowers that number within a term, so it won't resend what the old disk lacks.

## Options

1. **Keep the Raft ID, and filter messages.** A restarted voter withholds its votes and acknowledgements until it has
   an entry that was committed without it. But the leader sends entries only to a follower that acknowledges them, and
   its stale number needs a further trick. I dropped this on paper, after reading `tracker/progress.go`.
2. **Give each run a random Raft ID.** A restart is a membership change. The entry that admits the run is, by
   construction, proposed after the restart and committed without it. The leader's record of it starts at zero, and it
   can't vote twice.

I chose the second. It leaves Raft unmodified and unfiltered, and it had a consequence that I hadn't looked for: no
term or vote needs to be stored, so an election costs no sync. Its price is two entries for each restart.

When most voting runs have ended, the group is dead. Reviving it with a unanimous election would have needed a second
voting rule. Founding a new group on the best log needs none, and forming a site, a cold start and `node recover`
became one function with different preconditions (`planEpoch`).

Forked histories can then meet: a site comes back from old disks, and later one node returns with a newer one. Index 9
of term 3 could be two different entries. So each epoch starts at a partly random term, and the state keeps one row for
each term in its history. That is enough to tell a disk that is behind from one that has diverged.

## Does each rule earn its place?

I removed each in turn and ran its test.

| Without | Result |
|---|---|
| Waiting for every voter | In the hard case, both survivors answer reads without the last commit |
| A new ID for each run | The old disk is still at position 0 after 30 s, under a healthy leader |
| The check for divergence | The forked node is let in, and is still stuck after 30 s |
| The sync of the log | A position is given to two confirmed writes |
| Numbering each run's proposals | 916 proposals are applied 922 times, across two changes of leader |

A run of the random fault test with 100 schedules passed. It had 415 cold starts, 289 joins and 104 state transfers.

## Elections: quick, and yet not needless

The machine was busy for all of these (load average about 60 on 32 cores).

| Time from killing the leader to the next commit, mean of 20 | |
|---|---|
| The election timeout alone (0.8 to 1.6 s) | 1.07 s |
| The timer runs four times as fast while the leader fails its probes | 0.40 s |

A shorter timeout would do as well for a killed leader, but would depose a leader that is merely short of CPU. With the
faster timer, heartbeats that still arrive are enough to prevent an election. The loser is `hurry = 1` in `replica.go`.

| All three disks stall for 3 s, 10 runs | Runs with a needless election |
|---|---|
| The log is synced while Raft is locked | 3 |
| Syncing has its own goroutine | 0 |

## What I got wrong

- **A leader that never blocks on its disk never loses its post.** With a hung disk it kept sending heartbeats, applied
  nothing, and told hosts that it was ready. Now a node that syncs 2 s later than the site commits steps aside. My first
  version compared the *applied* position. Rereading it, I saw that one slow command would then take every node out at
  once.
- **`node recover` hung**, though the same operation passed the package's tests. The audit log commits each
  administrator's call before it runs, and a site that needs recovery can commit nothing. Only the test with real
  processes could show that. This one call is now recorded afterwards.
- **Replacing all three nodes, one at a time, lost the site** to its own clients, whose profiles named only the old
  addresses. Hosts now remember the live nodes in their cache.

## A restart while another node is down

With one of three nodes dead, a restart of a second, or a power cut, stopped the site until an operator ran `node recover`.
It looked inherent: the restarted disk may be old, and the dead node may have the only other copy of the last commit.

That is so only while the dead node has a vote. Once it has been down for 15 s the other two now take its vote away. Each commit
needed both of them already, so nothing is lost, and both logs record that no later commit can be on the third alone.
The cold start's rules did not change. An old disk can't hide that the vote was given back, since that entry too needs both.

| Option | Verdict |
|---|---|
| Trust a survivor that has led without a break | It would have to know that no election fitted between its last heartbeat and the restart, which rests on a clock. |
| A stopping node hands over the end of its log | Sound, but it covers SIGTERM and neither a crash nor a power cut. It was [added later](#a-cold-start-without-some-voters). |
| Take the vote away | Chosen. |

These were reasoned, not measured. The price is one rarer case: a node that was cut off for over 15 s without restarting,
and returns after another has died for good, used to form a majority with the third and now waits for `node recover`. Within the
first 15 s the old limit stands, and there it is inherent.

## A cold start without some voters

The site must lose nothing if any one disk is an old copy. A cold start may go without a voter in two cases.

- **Each commit is on two disks that answer.** A leader may have had one voter more or fewer than the founder has applied, so of n voters a commit is on at least n/2, rounded up. That allows one silent voter of five, and two of seven. An empty disk counts as silent. The member that last lost its vote [counts too](bugs/four-voters-need-all-four.md).
- **The best log reaches the endings of enough runs** that every majority includes one. An ending lives in the memory of one process, so it cannot be an old copy.

Any two such cold starts share a node that remembers its pledge to the first: two disks in the first case, and the holder of an ending in the second. So the later one outranks the earlier, and waits for its voters by the same rules.

**Two of three after a crash have no safe rule.** Let A be silent, and let B and C have the same log. In one history that is all there ever was. In another, C was cut off, A and B confirmed a backup, and B came back on a copy of its disk from before.
B and C have the same bytes and hear the same in both. A rule that serves in the first loses the backup in the second, where only one disk is old. The same holds if C never stopped, or if both stopped cleanly, since their endings went with them.
It holds for three of five too, with two nodes in the place of each of A and C. The site waits, and `status` names `node recover`.

## A hundred nodes

A site of 100 processes on the busy machine formed in 9 s, took a backup and a restore, and came back from a full stop
in 11 s. Idle, a node held 64 MB and used 0.12 of a core. Every node probes and polls every other, so on one machine
the total grows with the square of the size. That is nothing on separate machines, and I left it. Having the leader
probe and pass on its verdicts would remove it, but a node would then no longer know whom *it* can reach.

## A leader that is only busy

On two-core machines a leader sat at 95% to 99% for 12 s of a night without faults. Its followers stood nine times, the ninth
won, 540 segments were cancelled, and the night took 43.9 s instead of 39. Every other night there had one to four attempts.

| Option | |
|---|---|
| A longer timeout | Slows every real failover |
| Give the leader no uploads | Costs a twelfth of a site's ingest, or a sixth. In sites of eight or more it does get no replication work. |
| **Slow the election clock fourfold while the leader answers probes** | A dead or paused leader fails its probes, so those failovers are as quick as before. One that answers but has stopped sending is replaced after 3 to 6 s. |

Only the third was built. It helps only while probes are answered within a second.

## Not explained

With six nodes and a killed leader, the worst of ten faults cost a host 3.0 s, against a median of 0.5 s. The load
average was near 200 around then. I have not shown that this was the cause.
