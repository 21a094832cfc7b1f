# Jobs from the centre

## The problem

A trial as a backup administrator ranked this first among the things that block a rollout. To change an exclude for a third of the fleet was an edit on each host. Nothing started a host's backup or listed the hosts, and a failed script showed "exit status 5" without its reason.
The aims were for 12,000 agents: a change in a minute, a requested run in 10 s, and while idle 5% of a core at a node and 20 MB on a host.

## How an agent hears of news

| Option | Cost at one site of three nodes | Outcome |
|---|---|---|
| Ask every 5 s | 800 calls a second at each node. At the 0.45 ms that a poll was then measured to take, 36% of a core (computed) | Not built |
| An ordinary call that waits | Its heartbeats, four a second, are 16,000 writes a second at each node (computed), and it holds a turn of the node's budget | Not built |
| A call without heartbeats or a turn (`Method.Parks`), held for 15 to 20 s | 10.5 to 11.7% of a core | The first version: "Set jobs at the centre, run them by an agent, and list runs and hosts" |
| The same, held for longer the more agents a node has | See the figures below | Chosen |

I had guessed 0.06 ms for a poll. A profile showed 43% of the node's time in looking up the caller's credential, which I did twice a poll. The second look now happens only when the answer has a job in it.
That and the longer hold were measured only together, at 5.6%. By the profile, the first saves 19% and the second half of the rest.

Without heartbeats, the hold is also how long an agent takes to notice a paused node. So the node chooses it: 10 s up to 800 agents, and 45 s from 3,600. A node that is killed or has lost its leader sends its agents away at once, or after 5 s.
A requested run therefore starts within 10 s only if the agent's node is not paused. [A heartbeat every two seconds](failed-nodes-and-clients.md#agents) has since ended that.

## Reconnecting

At first an agent tried a further node every 2 s. A handshake costs a node about 1.5 ms, so in a crowd every agent greeted every node. The first contact of 12,000 took 91 s in two runs of three, and 16 s in the other.
The benchmark's process may have 20,000 descriptors, and I suspect that the extra connections used those up; I did not confirm it.
Now a node that has accepted the connection is given 9 to 12 s more before another of its site is tried, and agents that have lost a node spread their return over a fifth of their hold.

## Figures

`BenchmarkAgents` in `test/e2e` connects 12,000 agents, each with its own credential, connection and state, to one site of three nodes. They share a process, and their runs save nothing.
All ran on seven cores of a machine with a load of 150 to 300 on 32, so the times are upper bounds, and CPU costs are inflated by cold caches.

| | Two runs |
|---|---|
| All connect at once, and have their job | 22 s, 11 s |
| A change reaches all | 14 s, 2.7 s |
| The same, just after the leader is killed | 9 s (one run) |
| `job run` starts one | 0.07 s, 0.08 s |
| `host list` | 0.35 s, 0.27 s |
| The busiest node, with the agents idle | 4.7%, 5.3% of a core |
| The same, after the killed node is back and the other two have all the agents | 6.2% (one run) |
| The busiest node, without agents | 4.4%, 4.7%. That was just after the enrolments, so it is no idle figure to subtract |
| A node's peak memory | About 470 MB, and 195 MB without agents |

A restart of the whole site took 12 s with the first version. With the last it could not be measured: while there is no leader each agent keeps a connection to each node, which passed the benchmark's 20,000 descriptors. The leader also changed once in that run.

## What an agent believes

A site may be behind, empty or rolled back. If its word were final, failing over to it would delete a job, and the host would skip its night. So each change has a revision, and a site says nothing about a job of which the agent has a later one.
The revision is one more than the site knows, and at least the time in milliseconds. A plain counter would leave agents deaf after a site was lost with changes that it had not passed on.
It is a setting of its own. Inside the job, the same change made on both sides of a cut would count as a dispute.

The site gives only a rank among the job's hosts. The agent turns that into a time, which no rank can move out of the window. Starts are at most 3 s apart, so that ten hosts do not take two hours.

## The order of starts

The site starts the hosts with the most usual bytes first, at even steps over three quarters of the window. [The real night](../docs/dev/real-night.md) compares that with a random order at the same steps:

```sh
meshvault-sim night --length 27m --scale 0.05 --stretch 30 --nodes 3 --verify sample --seed 11 --spread 20m --largest-first
```

Its 27 minutes stand for nine hours. Each figure is one run on virtual time, at seeds 11, 12 and 13, with 60 restores compared.

| | Over three hours: random | Largest first | Over three quarters of the night: random | Largest first |
|---|---|---|---|---|
| The night, over the bound for its bytes | 1.022, 1.045, 1.067 | **1.010, 1.017, 1.023** | 1.045, 1.084, 1.175 | **1.026, 1.015, 1.021** |
| The far site's links waited for hosts | 2, 5, 6% | 1% | 4, 9, 18% | 1% |
| The median host is everywhere, s | **372, 396, 364** | 439, 435, 456 | **725, 743, 677** | 800, 783, 800 |

The site's order wins all six pairs, by 1 to 13%, and meets the aim of 1.05 each time. Random starts miss it in three. The largest hosts fill the links from the start, and no large one begins late.
It costs the median host 5 to 25%, since the many small hosts start last.

Two things favour the order here. The benchmark sorts by the noise that each host will write, as if the site's forecast were perfect, and starts the hosts itself, without agents.
And its largest host has 13% of the bytes. Among 12,000 hosts a random order is more even, so the gain is probably smaller.

## Requests and runs are not in the catalog

A request to run a job could have been a setting, which gossip would carry. But it would start a backup days later when a cut ends, unless clocks were trusted. So it goes to every node, and waits there for 30 s.

The catalog drops a failure once the job succeeds, so `runs --failed --since 30d` would have been empty. Keeping them there would send every site a history that only people read. Each site keeps its hosts' last 32 in its own state instead.
A backup without an agent is running while the pin that its begin opened is open. That needs no message. A call of its own for progress would have made a host take every node of the previous release for failed.

## A process for each run

The agent then has 5.6 MB of memory of its own, and a backup that crashes or runs out of memory does not take it along. Its resident size reads 34 MB, since the kernel also counts 29 MB of the program's file, of which the idle agent touches under 2 MB.
`madvise` could make that figure smaller, and would free nothing, so it is not used.
The run ends when its standard input does. A signal from the agent would have been the second one after Ctrl-C, which kills a backup before its hook after.

## Credentials

Names and places do not show what a file is, so a central job looks into each small file that it is about to save, for a key beside a certificate of a mesh. It has a cache of its own: with a shared one, it would take a profile over from the host's own backup unread.
It reads no device, since a raw disk holds the same files.

A central job's identity is a fixed prefix and a hash of its name, in the field that otherwise has the hash of the paths. So retention, the detector and the choice of a base needed no change. Only `Abridged`, which compared that hash with the paths, needed a note.

## Runs that hang

| Option | Why not |
|---|---|
| A limit on a run's length | A first backup may rightly take days |
| Stop a run when its next turn is due | A nightly hook would keep a file system frozen for 24 hours, and a job with `--every 1m` could have no hook of two minutes |
| The agent watches its runs | A run outlives an agent that is killed, and holds the job's lock |
| An option | Whoever had not thought of it would still miss every night |

So a run's process watches its own counts. The limit is four turns of the schedule, from one hour to eight: a hook before and a hook after that both hang then end within a day. These options were reasoned about, and not built.
The counts that `runs` shows would not do. They have the larger of the bytes passed and the bytes read, which stands still while one large, known file is read after many unchanged ones.
