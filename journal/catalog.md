# The catalog: logs, their order, and how they are shortened

## The problem

Sites must come to the same set of snapshots through any peer, after partitions, and after one of them is rebuilt or
restored from old disks. A record is twice on the night's critical path: the commit going out, and "listed" coming
back. An unchanged host is nothing but such records, and may cost 2 KB a site. [prior-work.md](prior-work.md) says
why a counter for each author is enough, and why an author must be able to change its identity.

## Causal delivery

Version vectors alone deliver each log in order, but not the logs relative to each other. Then "listed" can precede its
commit, and "I have site B's release" does not mean "I have what B had". Every rule would need a holding area.

So each site numbers records as they arrive, and sends them in that order. By induction, every site's set is causally
closed. An acknowledgement is then one small record, and whoever holds it holds everything behind it. All of the rules in
[cross-site-expiry.md](cross-site-expiry.md) lean on this.

It seems to force each site to relay everything, since site B's "listed" must not overtake site A's commit. The way out
is to name what a record depends on, without sending it. The receiver waits a moment for it to come by the direct path,
and refuses if it doesn't, which makes the sender relay.

Measured with real processes on the standard mesh, three nodes a site: 48 unchanged hosts at once, three runs each. These
are IP bytes on all links, for each host and receiving site, less the idle traffic of the same seconds. The machine was
busy, with a load of 50 to 110 on 32 cores.

| Design | Bytes a host and site | Commit |
|---|---|---|
| Relay everything, requests 10 ms apart | 3,976 to 4,459 | `e05e886` has the relaying, with the later pauses |
| Relay on demand, requests 10 ms apart | 1,733 to 1,979 | `e8b0c87` |
| Relay on demand, 8 ms of pause for each request in flight | 1,179 to 1,383 | chosen |

I had guessed that signatures would dominate. It was the requests: a commit and its listings are under 900 bytes a
site, and an otherwise empty HTTP/2 exchange costs about 500 on the wire. A fixed pause either delays a lone record or
batches too little on a 250 ms path. A pause that grows with the requests in flight does neither. The 48 hosts were
listed everywhere in 0.51 to 0.53 s, against 0.51 to 0.61 s with the fixed pause. A host that backs up all alone has nobody
to share requests with; by that arithmetic it costs about 3 KB a site, which was too little to measure against the idle
traffic.

That idle traffic was 32 kB/s over the whole mesh, of which the catalog's was 2.1 kB/s (measured with replication
switched off).

On the same mesh, from a command at site 0 until site 3 showed its effect:

| Case | Time |
|---|---|
| Their link is cut, the first record | 0.60 s |
| Later records, once a third site is relaying | 0.22 and 0.23 s |
| After a heal, when site 3 had been cut off for 2, 7 and 16 s | 1.02, 1.05 and 1.09 s |

A heal costs the same after any outage because every attempt is a new connection. TCP's backoff on the old one never
matters. A second is about five round trips, for the handshakes, the greeting and the records.

## The size of a batch

A batch is one Raft entry at the receiver, and that site's own commits wait behind it. `BenchmarkCatchUp` returns a site
to 12,000 commits, at a load of about 50:

| Batch | Catching up | Longest local commit |
|---|---|---|
| 256 KiB | 1.8 s | 194 ms |
| 32 KiB | 2.0 s | 40 ms |

A later run of the 32 KiB design gave 2.9 s and 78 ms, so these figures are rough.

## Restating what a site lists

The first design had a new log restate every snapshot that the site lists. With a million, that is 33 MB to each peer
after every power cut, nearly always to say that nothing has changed. Instead a new log says nothing, and corrects its
old logs' claims as it receives them. After a plain power cut there are none. The price is that the other sites believe a
lost claim for one more round trip. No rule that frees data reads those claims.

## Checkpoints without a second way to catch up

The usual way to shorten a log is to send a snapshot of the state to whoever is too far behind. Here that site may have
commits of its own, so the state would have to be merged, over many Raft entries, while both sides move on. That is a
second merge algorithm, used only on the worst day. I did not build it.

Logs are thinned instead. Records about freed snapshots are dropped, the others stay where they are, and a rebuilt site
reads them like any backlog. Two things are lost with the dropped records, and the checkpoint, itself a series of
records, carries just those:

- That a snapshot is gone. Otherwise a site on old disks would keep it for ever, and hand it to the next rebuilt site.
- Ancestry across freed snapshots. Otherwise every monthly snapshot would be a head at a rebuilt site, and `latest`
  would warn of dozens of siblings.

As first sketched, a checkpoint freed whatever it left out. That would let one site's key delete every site's data. Now
it only sends a listed snapshot through the receiving site's own trash.

## Heads

Finding heads by walking a dataset would grow with its history, on every backup. Each snapshot instead has a bit for
"some descendant is visible", and heads have an index. A commit touches only its parents. From 96,000 to a million
snapshots, finding the heads and committing went from 0.26 to 0.30 ms.

| On one node of a busy AMD EPYC, with 12,000 hosts | 96,000 snapshots | 1,000,000 snapshots |
|---|---|---|
| Find a dataset's heads, and commit | 0.26 ms | 0.30 ms |
| List one host's snapshots | 0.2 ms | 2.7 ms |
| Read every snapshot, as collection does | 0.8 s | 8.0 s |

These come from `go test ./internal/snapshots/catalog -run - -bench Catalog -snapshots 1000000`, with the database in memory.
