# Clients get past a failed node, and a silent site

## The problem

A model that wrote none of the code recorded clients under faults at 0cc2512b. Nothing was lost, but five waits were far longer than the site's own recovery:

- A PUT at a paused or silent node waited for the whole fault, since an S3 client knows one address.
- PUTs that were under way at a node that was cut from its site waited 30 to 60 s for their 503.
- A running backup stayed at a silent site for 30 s, and then called it overloaded.
- While a node was silent, most small commands paid a second each, since each is a new process.
- A node that had been cut off kept its site unhealthy for 12 to 23 s after the link returned.

## A node says that it can't serve

| Rule for ending a waiting write | Verdict |
|---|---|
| A shorter deadline | A busy site would refuse writes that it was about to confirm |
| The node has had no leader for a second | In an election no node does better, so every client would spend a retry |
| **It can't serve, and it is cut off from most voters or another node leads, at six looks 0.1 s apart** | Chosen. It ends a write only where another node may do better |

Such a write is one that its client gave up, so [the rule for late requests](late-requests.md) covers it unchanged.

I expected the request's context to end every wait. Two ignored it, on purpose: a request that several writes share, and the charge to the quota, which a client must not escape by hanging up.
Only the test on virtual time showed the second, as one write of 21.7 s. A node without a leader now finishes the charge in the background.
A node that relays also dialled nodes that it knew to be down, for 3 s each, and waited two minutes for one that paused.

## One address

| Option | Verdict |
|---|---|
| An address that moves between nodes | Needs one subnet and the right to change addresses, and sends all traffic to one node. Not built |
| HAProxy ends TLS, and repeats requests | It needs a key, repeats only what fits its buffer, and hides from the node that a client has hung up. Not built |
| **HAProxy passes TCP through, and ends a failed node's connections** | Chosen. The client's own retry costs up to a second more |

Ending connections makes a false verdict costly, and most of the work was to avoid those.

- `/healthz` waits for the leader. So a paused leader would fail the check at every node. `?balancer` asks nobody.
- I took `timeout check` for the check's limit, and checked every 200 ms. But in HAProxy 2.6 the handshake must end within `inter`. On two starved cores all three nodes were marked down after 201 to 286 ms. It is now 600 ms, twice in a row.
- HTTP's handshakes had to queue behind those of a crowd of hosts. They have their own queue now. I did not measure that by itself.
- If all checks fail, unchecked copies of the servers take the clients.
- A stopping node closed its port, which would have made HAProxy end the requests that the node stays to finish. One that a balancer checks now keeps the port open, and answers 404.
- `option nolinger` drops a request that has yet to reach a silent node. Without a balancer such a request [can arrive late](late-requests.md#s3).

`test/grey-failures/s3` has twelve boto3 clients write and read through the packaged configuration, at a site of three whose leader fails for 12 s. Each figure is one run.
Three sites shared ten cores of a machine whose load rose from 150 to 430, and they held elections that no fault caused. So these are no measure of the design. [Later runs](#the-seconds-after-a-node-returns) are.

| The leader is | PUTs | Median | Slowest 1% | Longest | At 0cc2512b, without a balancer |
|---|---|---|---|---|---|
| Cut from its site | 477 | 0.28 s | 3.2 s | 3.6 s | 11.1 s, and 60 s in a longer cut |
| Paused | 546 | 0.26 s | 5.1 s | 5.3 s | The whole fault |
| Silent | 501 | 0.23 s | 10.8 s | 12.7 s | The whole fault |
| Stopped cleanly, for 8 s | 418 | 0.26 s | 0.8 s | 1.4 s | |

No request failed or waited for the fault's end, and every key held its last write. In the silent run a second election, after the node was back, took several seconds. I did not establish that it caused the slowest PUTs.
HAProxy marked a node down four times for a 503 while no fault was on it, or after its fault. By the configuration, a PUT should take at most 1.9 s and the client's pause of up to 1 s.
Without the 404, two of six downloads broke at a clean stop, and with it none.

At a cut-off leader's own address, the longest wait for a 503 is 2.3 s, and 2.2 s for PUTs that begin after the cut (24 clients, one run each).

## The seconds after a node returns

I had blamed the machine for the slowest PUTs above, and expected to find the rest in the balancer's timeouts. But on three cores of their own, with the time of each try printed, all PUTs of over 3.6 s had begun just *after* the fault had ended.
The leader stood still for 2 to 4 s, at times long enough to lose its lead, and HAProxy then marked a sound node down too.

A profile showed it reading and sending its log. Every read sends each voter a heartbeat, and those for a node that is away wait in a queue or a socket. On its return it answers them all.
Until a follower has acknowledged an append, Raft repeats that append for each such answer. So the leader read up to a megabyte for each, with Raft locked.

| Option | Verdict |
|---|---|
| Send a silent node no heartbeats for reads | The ten a second that the clock sends would still pile up, and so would those before it counts as silent |
| Smaller appends | It divides the cost, and slows every catching up |
| **Drop an answer if a later one came with it, or if an unacknowledged append was repeated in the last 50 ms** | Chosen. Raft allows for lost messages, and a later answer confirms the reads of the earlier ones |

A thousand answers caused a thousand appends, and now at most a few (`TestALeaderDoesNotReadItsLogForEveryHeartbeatThatAReturningNodeAnswers`).

This is the longest PUT of each run of `test/grey-failures/s3 --clients 12 --seconds 10`, of 900 to 4,200 PUTs. Three nodes, HAProxy and the clients shared three cores of a busy machine. The runs were not alternated.

| The node is | Leader, before | Leader, after | Follower, after |
|---|---|---|---|
| Paused | 4.8 s | 2.2 and 3.2 s | 2.6 s |
| Silent | 6.4 s | 2.7 and 2.5 s | 2.4 s |
| Cut from its site | 6.6 s, with one PUT that failed, and 2.4 s | 2.2 and 2.5 s | 1.5 s |

So eight runs of nine meet the target of 3 s. In the ninth, two PUTs missed it that had already waited 0.7 s when the fault began, for a reason that I did not find.
What is left is HAProxy's 0.7 to 1.9 s until it ends the connections, and boto3's pause of up to 1 s. The repeated request takes under 0.1 s.
In one run before the change, a repeated PUT also got a 503 and took 3.6 s in all. I did not find why, and it has not recurred.

## A silent site

| Evidence | Why it is not enough |
|---|---|
| No answer for some seconds | A crowd's handshakes take up to 30 s |
| No connection is accepted | A paused site's kernels accept |
| No byte from any node, and either no connection is accepted or a request on an open one has no heartbeat | The host's own line may be down, and every move starts the backup over |
| **That for 6 s, and another site has answered a ping for the last 1.5 s of them** | Chosen |

The limit grows by twice any silence that has lately passed, as a node's does. A host with one site waits as before, but the error names the cause.

A backup of 6 MB whose site fell silent was saved at the next site 8.0 s later. One whose link fell to 0.5 Mbit/s with a queue of 4 s stayed, and took 77 s. Each is one run. Restores share the code, and [take as long](restore-from-all-sites.md#a-silent-site).

A node that lets a command down is now remembered in the host's cache for an hour. Later commands take it last, and ping it in the background.
With a silent leader, the median command of `test/grey-failures/run` fell from 1.03 s to 0.27 s, though the machine's load rose from 100 to 450.

## A link that comes back

The packets that a cut loses made the node's links suspect, as [a lossy link's](grey-failures.md) are. So it was set aside for 4 s after its return, and the connections that had been stuck lengthened that, since the kernel's next try came up to 12 s later.
A node that has not been heard for 3 s and then is, now starts afresh, as one that restarts does: suspicion that began with the outage ends, and stuck connections are reset. A link that fails again within 8 s is not forgiven.

After a cut of 12 s the node is no longer set aside. The site was healthy 3.8 s later, against 8.7 s before. After total silence it was 6.9 s, against 6.1 s. The new runs had the load of 450, and health also waits for the repair of what was written meanwhile: beside S3 writes it took 9 to 16 s, also after a pause.
So the 2 to 3 s of a restart are not shown. I did not measure the two changes apart.

## Agents

A waiting poll had no heartbeats, so an agent noticed a paused node only when its hold of 10 to 45 s was over. It now has one every 2 s, and the agent leaves after 5 s without a byte. Agents spread their return over a tenth of their hold, in place of a fifth.

This is not measured. By those figures a paused node costs its agents at most 7 to 9.5 s, and a node with 4,000 agents makes 2,000 more small writes a second. `BenchmarkAgents` has a step for it. An agent whose whole site is paused still needs longer.
