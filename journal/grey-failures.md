# Nodes that half work

## The problem

A node that is killed, paused or cut off stalled requests for under three seconds. One that half worked cost far more, and `status` mostly said healthy.
A probe that was a second late made its node down, and the next answer made it up again. So a lossy node kept the lead, and kept getting shards.
A disk had to fall two seconds behind, and counted as well again as soon as the site paused.

## The rule

A node is impaired if it has a fault that the others don't have. It does not lead, and it counts as down while the site can spare it.

| Fault | Evidence | "The others don't have it" |
|---|---|---|
| Lost packets of any size, or lost connections | The kernel's timeouts on the node's ordinary connections | Most of its links to up to seven others are suspect, and under a third of theirs have had any timeout in 10 s |
| A disk that crawls | Each sync of the log has taken over 200 ms, for a second | That is eight times the slowest at most voters |
| A process that stands still | Each sleep has ended over 200 ms late, for a second | The same |

The comparison is what keeps a busy site whole. For links it also matters that a kernel acknowledges packets however starved its programs are.
I dropped a rule on the probes' own times on paper: if one probe in five is slow, one window of ten in a hundred singles out a node of three by chance.

Three things keep it from flapping or doing harm.

- A node that is set aside gets no traffic, so the evidence would vanish. A suspect link is therefore kept echoing large packets and opening connections, and a suspect disk syncing. It must pass for 4 s, and after a relapse for 16 and then 32.
- The others elect a leader without waiting for a handover, which would travel on the bad links. They drop the node's heartbeats, which Raft allows of any message.
- The node serves again at once if the majority or the shards need it.

This replaced the separate rule for a leader that can't call most voters.

## Measurements

`test/grey-failures/run` gives each node a namespace. Four hosts back up, list and restore for 30 s of the fault, and every restore is compared. A request is a whole command.
Two or three sites shared four cores of a machine with a load of 60 to 90. Each figure is one run. No request failed or gave a wrong answer, before or after.

| Fault, at the leader unless it says otherwise | Nodes | Slowest request at 7736eb4b | Now | Requests made, then and now | Named after |
|---|---|---|---|---|---|
| None | 3 | 1.1 s | 1.6 s | 493, 604 | |
| Loses 30% each way | 3 | 11.0 s | 2.3 s | 77, 182 | 1.9 s |
| | 6 | 6.0 s | 2.6 s | 153, 250 | 1.7 s |
| The same, at a follower | 6 | 9.8 s | 2.8 s* | 128, 337 | 1.5 s |
| Loses 10% | 3 | 4.5 s | 2.5 s | 126, 302 | 1.0 s |
| Loses packets of over 1,500 bytes, with an MTU of 9,000 | 3 | 9.2 s | 1.5 s* | 128, 161 | 1.7 s, as down |
| Loses those of over 11,000, with an MTU of 60,000 | 3 | 30.8 s, the whole fault | 1.0 s | 23, 483 | 1.1 s |
| Can open no connection | 3 | 0.9 s, never named | 0.9 s* | 471, 622 | 2.3 s |
| Each sync takes 0.8 s | 3 | 15.9 s | 1.3 s* | 59, 754 | 1.5 s |
| The same, at a follower | 6 | 13.3 s | 1.3 s* | 114, 547 | 1.3 s |
| Runs for 20 ms in 720 | 3 | 7.0 s | 2.8 s* | 47, 302 | 3.2 s |
| The same, at a follower | 6 | 9.9 s | 1.7 s* | 75, 373 | 2.2 s |

\* Measured with the first rule for links below.

Loss is random, so three seconds is no bound. Nine runs at 30% with earlier rules had 1.5 to 2.8 s five times, and 3.2, 3.4, 6.4 and 7.9 s. At 60% the slowest was 3.1 s.
A loss of 3% is not named, and cost 1.7 s. In a drill of two sites with these faults and kills, on cores that other tests kept full, the slowest backup took 6.7 s.

## Telling loss from congestion

This took four tries. The congested site has six nodes, and ports of 300 or 100 Mbit/s with a queue of 14 packets. Nothing is wrong with it, and at 7736eb4b its slowest requests took 5.1 and 5.7 s.
The table counts changes of verdict at all nodes, so 12 is one node set aside once.

| A link is suspect after | Slowest at 10% loss, three nodes | Changes at 300 Mbit/s | At 100, and the slowest request |
|---|---|---|---|
| A packet that is lost again after a timeout | 7.4 s | None seen | Not run |
| That, or three timeouts in 2 s | 1.2 and 1.9 s | 42 | 12, 7.6 s |
| Either, if the link has had seven in eight of the node's timeouts | 3.7 s | 12 | 82, 17.1 s |
| The same, with echoes of two packets in place of 128 KiB | Not run | 0 | 71, 15.7 s |
| **Either, and any timeout among the others counts against a verdict** | 2.5 s | 0 | 12, 10.0 s |

I expected the third to work. But a port that overflows draws the timeouts of all its senders, just as a bad cable does. Only the other links tell the two apart.
A network as bad as the last column's can still set a node aside for some seconds. Linux counts single timeouts from 6.7, so older kernels have only the first rule.

Forty nodes on four busy cores had no verdict under load. A hundred did not get healthy there in 50 s, and neither did they at 7736eb4b.
They logged 205 changes of verdict while starting, which is about one node set aside once. I did not find out which evidence caused that.
A node that restarts can be called impaired for the 0.1 s before it has rejoined, when it is down anyway.

## What else I got wrong

- **Hosts did not leave.** With the node set aside after 1.3 s, a restore still took 6.4 s, since a host waits while any of a reply trickles in. The node now resets its hosts' connections.
- **An idle site found nothing.** A host's upload that never arrives causes no large packet between nodes. A test of that took 39 s, and a leader that could not call was named after 15 s. A node that is not idle now has one neighbour echo each second. All pairs do so every 20 s, in place of every 5.
- **A node without a disk counted as a stand-in.** A model that wrote none of the code took the only `--disk` from one node of three, and had another lose 15% of its packets. That one was set aside, and two of six backups failed, where at 7736eb4b none did.
  A node now says in its probes that it has no working disk, and then counts as out. That alone failed one run of three, since the nodes learn it one by one. So a write that lacks nodes while one is set aside is tried again.

## A whole network that loses large packets

No node stands out there. At 7736eb4b, echoes of 10 KiB passed, backups hung for as long as the fault lasted, and `status` said healthy.
An echo now fills two packets of its link's MTU. `status` warns after some seconds. After about 23 s each node says that it cannot serve, and why.
Hosts still hung, since a node sends no heartbeat for a request whose start is lost, and its answers to pings passed for signs of life. A host now heeds what those answers say. Three backups were then saved at the next site after 25, 40 and 41 s.
Carrying on with smaller packets is what `net.ipv4.tcp_mtu_probing` is for, and I did not build it again.

## Not covered

- One bad link has two ends, so `status` only warns of it.
- A link that adds delay and loses nothing is noticed only once a probe takes a second.
- Whether a node can be spared goes by nodes, and not by the shards that packs still lack. Reads ask it as a last resort, but a commit may wait for a repair.
- S3 clients choose their node themselves.

## A node that lags behind the log

On 46 machines, such a node gathered nearly all open backups. The commit "Send hosts on from a node that lags behind most of its site" made a node refuse hosts' calls once it was a second behind a majority.
On virtual time, backups beside a laggard took under 3 s without that rule too, so the stall was not reproduced and nothing shows that the rule helps. It also left out S3 clients. The next commit takes it back. It has since been [reproduced and fixed](current-state.md).
