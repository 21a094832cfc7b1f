# A release runs beside the one before it

## The problem

The rule was to run beside every release from 0.4 on, and to keep the code of every format, "since an empty node applies the whole log".
A review counted 43 branches on the format that one release had added, some of which keep a bug on purpose. Nothing could ever remove one.

## What an old branch serves

The first guess was that most of those branches served old programs, and would go with them. Reading them showed three kinds.

| Kind | Example | Outcome |
|---|---|---|
| It serves a running old program | A call that only 0.4 makes; looking for nodes of another protocol | Deleted |
| It is inside a command | `kv.Format(tx) < 5` | Kept. A crash undoes the applying of a log's last entries, and a data folder of any release must open directly |
| It guards a proposal | `Group.Format() >= 5` | Kept. A stored site of 0.4 runs at format 4 until all its nodes have started, or for as long as one is dead |

So the new rule deletes little today. Its gain is that the other two kinds now have an end.

Two ways to delete them now were weighed, and not built:

- **Apply an old tail by the new rules, and send that state to all nodes.** The entries were confirmed with their old results, and later ones, such as the drop of a pack, rely on those.
- **Turn format 5 on in the entry that starts the site.** That removes the guards, about a dozen lines. But a node of 0.5 would apply that entry differently, so the two releases could no longer form a new site together.

## Truncating the log

The entry that turns on format 6 or a later one stores its own position. Each node truncates its log up to there. The position is in the state, so a crash between the two only delays the truncation.

A leader first lets the followers that answer take the entries. Without that, a follower whose syncs took 300 ms was sent the whole state twice.

That was not enough. In an upgrade it is the last node's return that lets the format come on, and the leader had not yet heard from that node through Raft.
With the format raised just after its joining, it was sent the state in 10 runs of 10. Going by the probes failed too, since a joining node is not yet ready.
A link now counts as answering for one call's timeout after it is made: 0 runs of 40.

The cost is that an empty node of a young site is sent the state, where it used to apply a short log.

## Refusing older programs

Release 0.5 has the protocol version of 0.4, so the handshake can't tell them apart. Each kind of program needed its own sign.

| Program | Sign | Refusal | Rejected |
|---|---|---|---|
| Node | The format in its probes | Neither joins the other's group. The later node waits, and says why | Stopping. An operator who goes on node by node would end with a dead site, and not with one that starts |
| Site | The format that it has announced | The others use format 5 without it, and it stops at their mark, as a site that is rebuilt with an old program does | Refusing its calls, which strands its backups |
| Host | None | None | Guessing from optional hints, which a host of 0.5 may omit too |

A site waits 10 s for the others' word first, or the sites of a new mesh would refuse each other's first records.

## A check that could not fail

The rolling upgrade demanded that no node's log spoke of differing states. Nodes compare checksums only after a minute with one leader, and the test from 0.5 took 47 s in all.
It now asks the nodes for their digests while the releases are mixed.
Operators of both releases also hold, forget, undelete, lock and set policies throughout. A run on eight busy cores made 549 backups and 340 objects with no failure; the slowest backup and restore took 0.7 s.

The stored samples had a tail of a few entries at most. One node of each sample now loses its state and applies its whole log, and must come to the digest of the others.
All six samples pass, the first release's too. With one `kv.Format(tx) >= 5` taken out of package `pin`, the sample of 0.4 fails at both sites.
