# A node speaks for its site only if its state is current

## The problem

"Up" meant both that a node's shards can be read and that it can be given work. A node that [lagged in applying the log](bugs/lagging-node-holds-up-backups.md), or that [was cut from its leader](bugs/node-cut-from-leader-denies-its-sites-data.md), was up.

## Options

- **Count it as down.** That is one line, but its shards would go too. With two other nodes down, the site could not read. After a minute, repair would move its data. Not built.
- **Have every read pass a barrier.** That gives right answers, but a node that lags makes each one wait, and a site without a majority would stop supplying other sites. Not built.
- **Keep it up, and give it no work.** We chose this. `Live` is for shards and for calls that must reach every node, and `Current` is for work.

## The rules

1. A follower lags once it has not applied, within two seconds, what some voter had applied. It stops lagging when it meets such a goal in time. We first meant to compare it with most voters, but then the slower of two would never lag.
2. It then refuses the calls of hosts and other sites' requests for records and plans. Its heartbeats send the calls that it already has to other nodes, and `/healthz` fails. A leader never refuses, so one node always serves.
3. The others pass over a node that lags, or that has no leader while they have one.
4. A node catches up before it reports a chunk as absent, and fails if it can't. The first three rules rest on timing, and this one does not.

An S3 client can't be sent to another node, so the node [passes its request on](bugs/lagging-node-answers-s3-with-503.md).

## Measurements

A follower was paused for 60 s at a busy site. In the next 25 s, six hosts made 21 backups of 4 KB, and the slowest took 31 s. With these rules they made 1,397, and the slowest took 2 s.
