# Upgrades without an outage

## The problem

Each release refused all older programs, so 12,000 hosts had to move in step with their site. [Messages](growing-messages.md) and
[records](growing-formats.md) had learnt to grow, but four things still made an upgrade an outage:

- A node halted on a Raft command that it didn't know, and skipped an unknown field of one, so that its state differed from the others'.
- A site skipped an unknown key of a record for good, also after its upgrade. A later record version stopped it instead, but a site of old and new nodes would have judged that record in two ways.
- A stopping node cut its S3 requests off.
- Only the hosts' messages were pinned.

## When a format comes on

Only the chosen options were built.

| Question | Chosen | Rejected |
|---|---|---|
| What is agreed | One number | A set of named features. Releases come in order, so no two programs have features that the other lacks |
| Who decides | The leader, once every member's last run read it | An operator's command. It allows going back with every node upgraded, but a mesh whose operator forgets it never gets the feature. Leaving one node old does the same |
| A node that is down | Holds the format back | A majority decides. The node would come back to a refusal that nobody had expected |
| An old site that appears later | Stops at a mark in the logs | Refusing its calls. It could then not hand over its own backups either |

The mark is an ordinary setting. Records arrive in causal order, so one refusal covers every later record by every path. It goes by
the site's format, which is in the replicated state, and not by the program's, so all nodes refuse alike. With that, the versions of
records and snapshots never rise. That matters, since hosts decode snapshots too.

## Stopping

The port is shared. A client with several addresses moves on only if the connection is refused, so the node closes its listener, and
finishes its requests over the connections that it has to the other nodes. Hosts' calls are not waited for, since hosts repeat them elsewhere.

The first version passed its test, and failed when the upload was held for 25 s: after 15 s the others took the closed port for a
[grey failure](grey-failures.md), and the node stopped serving. It now says in its probes that it is stopping, and counts as down.

An idle connection was at first given 0.5 s to bring another request. That was also the pause of the test's client, and in two runs of four a PUT
crossed the close and failed. HTTP/1.1 can't rule that out, which is one reason why S3 clients repeat requests. The node now waits 4 s while any
connection is open, so a client that is at work is told with a reply. One that wakes in the very millisecond after that must still repeat its request.

In one of the next four runs a node that had just started answered 503, before it had joined. It now holds S3 requests for up to 10 s from its start.

### What a review found

A model that wrote none of the code looked for more ways in which one request could fail.

- **The node knew of a connection only after its handshake,** and allowed 250 ms for any that it had not seen. A client on a long link or a busy machine lost its first request. A connection now counts from when it is accepted, and that allowance is gone.
- **A 503 from a node that had not joined left the connection open,** so all of a client's tries went to that node. It now ends the connection.
- **The test's client could reach the old program in the 0.1 s before that was refused.** With ten refusals and a new connection every millisecond, the first run failed. A program that must not join can answer nothing, so the test now takes that node out of the DNS name.

The idle close remains for any server. HTTP/1.1 can announce a close only in a reply (RFC 9112, 9.6), a silent client asks for none, and a stop must end. Section 9.5 describes this very crossing, and 9.3.1 leaves the recovery to the client.
Closing after every reply would avoid it, at the price of a handshake for each request. So the test's client repeats a request that got no byte of a reply on a used connection, but only if its last request began at least 4 s before.
It repeats a 503 only from a node that has not caught up 10 s after a start. Real clients repeat both without those conditions. A second client at each site now connects anew for every request.

Two runs then passed and repeated nothing, one of them with ten refusals and 10 ms between that client's rounds. Under the race detector, with two benchmarks on the same four cores, no request failed,
but the rebuilt site took 127 s to reach the record that it refuses, and the test gives up after 120 s.

## The check

`test/compat` type-checks the program, and lists each field by its place in the bytes: 168 calls and 106 commands in 5,300 lines at first, in 1.5 s.
On its first run it showed that four messages between sites, gossip's among them, were CBOR arrays that could never grow. They are maps now.
Its reach ends at shapes: a command whose effect changes is caught only by the nodes' comparison of their states.

## The proof

The test upgrades three sites of three nodes to a build with new fields in four messages, a new command, a new field of a command, a new
key in snapshots and a new kind of record. On the way a node goes back, the old program is refused twice, a site is down, and a site is
rebuilt with the old program. Old and new hosts, streams and S3 clients each save 200 KiB and read it back, in rounds.

| Run, on four cores of a busy machine | Backups | Objects | Failed | Slowest backup and restore | Slowest PUT and GET |
|---|---|---|---|---|---|
| 200 ms between rounds | 796 | 442 | 0 | 0.52 s | 0.19 s |
| 500 ms, beside other tests | 485 | 225 | 0 | 1.06 s | 0.36 s |
| The worst of three that passed on two cores | 549 | 291 | 0 | 2.3 s | 1.2 s |

The drill, with `--with upgrade` to the same build beside kills, old disks and cuts, made 378 backups and 697 restores under 40 faults, with no violation.

## What could not be deleted

- **The old Raft commands.** They looked like code for old programs, but the log is stored data. When a command of an early build of 0.4 was dropped, a
  mesh that had been stopped cleanly halted on it at the next start. They are in `internal/migrate`.
- **The answer to the first release's calls.** Without it that release got an S3 error, and failed a restore in place of trying another node. Ten lines stay. HTTP/2, which was only there for its sites, went.
- **`OtherVersion`.** It keeps an operator from retiring a site, or recovering without a node, that only awaits this last upgrade.
