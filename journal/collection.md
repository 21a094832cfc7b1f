# Collection: marks that fit, and a walk that can stop anywhere

[Steady collection](steady-collection.md) has since changed the walk, the schedule and how much is copied.

## The problem

A site must find which of 2.7 billion chunks a million snapshots refer to, on nodes with 2 GB of memory, while
backups run and any node may die. Keeping a dead chunk costs a little space. Dropping a live one breaks the
main promise. So each structure was chosen by the direction in which it errs.

All timings here are from a shared 32-core machine, at the load given. Counts and sizes don't depend on that.

## Where the marks live

Names are partitioned over the nodes. `BenchmarkMarks` holds all three options, each with a hundredth of one
node's share on six nodes, which is 4.5 million of 450 million names (load 15):

| Option | Memory per name | At 450 million | Mark | Test | Garbage kept |
|---|---|---|---|---|---|
| Hash set of 64-bit keys | 33.7 B | 15 GB | 332 ns | 146 ns | none |
| Pebble on disk, default cache | 0.6 B | disk | 2,517 ns | 30,438 ns | none |
| Bloom filter, at most 384 MiB | 0.95 B | 384 MiB | 162 ns | 295 ns | 3.2% |

The filter wins. The set doesn't fit. The database was not tuned and could be faster, but it needs room on
disks that may be full, which is when collection matters most. The filter's error is a share of the
*garbage*, and the salt changes with each run: in a test with four bits a name, under a quarter of the dead
chunks that survived one run survived the next too. A small store gets 32 bits a name. The filter's times are
optimistic, since 4 MB of it fits in the processor's cache and 384 MiB does not.

## Visiting each manifest node once

The filter can't also say "this subtree was walked". One false yes would skip a subtree and free it.

My first design had each node's owner grant it to the first walker that asked. On paper it lost data in two ways,
so I never built it:

- A call may be delivered twice. The second delivery hears "taken", skips the subtree and reports success.
- A snapshot on its way is walked while part of its manifest is missing. That part arrives, the snapshot is
  listed, and the second mark stops at a parent that is "taken".

Both come from recording a node *before* its subtree is done. The walk now records it afterwards, as whole or as
broken in this pass. A repeated or abandoned walk is then harmless, and so is forgetting, so the record is a
bounded cache on each node (101 MB when full) and needs no calls. A dataset's snapshots go to one node. The
price is that a subtree which many hosts share may be read once by each node, at the same time.

`BenchmarkWalk`, on 10,000 files of which one changes each night:

| Snapshots | Each by itself | With the record |
|---|---|---|
| 30 | 4,920 nodes read | 251 |
| 300 | 49,200 | 1,061 |

The same walk answers "which snapshots are broken" from the bottom up, which a claim could not, so `check` and the
audit of damage are this code with another visitor.

The same doubt about repeated calls shaped the sessions. If the leader named a session, a late copy of its
opening would replace a full filter with an empty one under the same name, and a share of the live chunks would
look dead. The node names it, anew each time.

## A snapshot that nobody can supply

Without its manifest, any chunk may be its. Going on would make the chunks cross the WAN again, or lose them if the
origin dies. Waiting for ever fills the disks. So the site waits exactly while waiting can help: while a member
lists the snapshot, or while the remains of a damaged one are the only copy. `forget` and `site retire` end the
wait, and `gc` and `status` say so. An expired snapshot must never block, or `forget` would be no way out.

## What I got wrong

- **A full site in a mesh could never be collected.** The test of a full site passed, because it had one site. A
  full site can't take snapshots in, so it always has some pending, and could not store their manifests. Its
  transfers also hold a pin while they wait for room. Manifests now go into the reserve, and a full site drops
  without waiting for pins.
- **A pack of duplicates is not an empty pack.** I dropped packs with no needed bytes first, as free. But their
  twins may be condemned too, so they caused copying, into a small pack of their own: a test that expected one
  pack found two. Only packs that no snapshot refers to go first now.
- **Two tests showed nothing.** I removed ten rules one at a time: the second mark, the abort on a lost node,
  fetching manifests, waiting for them, copying, the gate's refusal, looking again at broken subtrees, the session's
  name, the second round for duplicates, and pins. The tests for the session and for duplicates still passed, since
  their scenes never reached the rule. Both were rewritten, and all ten now fail a test.
- **Ten times the data took far more than ten times as long** in the first benchmark: 22.8 s on four cores, against
  0.35 s on sixteen. It was not the walk. The test nodes had a 16 MiB cache, and once the index's own filters don't fit, each lookup reads and
  checksums a whole one: 65 of the 91 s spent searching. With the default cache it is 2.4 s against 0.26 s (load
  150 to 170). The index has that cliff at any size at which its filters outgrow the cache.

## How much to copy

Emptying every pack with 5% of garbage would meet the limit of 1.1 times the live data, and copy 19 bytes to free
one. A budget for the whole site leaves such packs alone while emptier ones make up the difference. It would also
leave a small expired snapshot in place, which is not what someone who runs `gc` expects, so the first 256 MiB of
copying is free. I did not measure other thresholds.

Twelve nights of the Go toolchain's `src/cmd`, with 250 files edited each night and all but the last expired,
went from 18.6 MB in 37 packs to 10.8 MB in one. A fresh backup of the same tree takes 10.3 MB, so that is 1.05
times. The chunks are the same 5,384, so the difference is probably in how the small ones are grouped for compression.

## The race, on links

Three sites on the standard mesh. One expires a 16 MiB snapshot and collects, while another, cut off, backs up the
same file. After the heal it restores everywhere, and 0.16 and 0.27 MB crossed all the links in two runs.

## Not shown

A night with `gc` running throughout took 6.8 s, and one without took 11.1 s, at loads that swung between 50 and
210. That measures the machine. Whether resting three quarters of the time keeps a night within 1.2 times is open.

## Limits

- When a pack is lost or has no spare, the site checks only the hosts that use it. But packs from the first release count as used by all hosts, and a
  host that has used a lost pack or another host's snapshot counts as using all packs. That costs only time.
- The marks are Bloom filters of at most 512 MiB a node, which can err only by keeping garbage. With 2.7 billion chunks, one collection keeps a tenth
  of the garbage on six nodes, and a hundredth on twelve. The next one errs on other chunks.
- The leader needs about 250 bytes for each snapshot, and so extra memory beyond four million.
- One collection empties at most half a million packs, and leaves the rest to the next.
- One node walks all of a dataset's snapshots, up to 4,096.
