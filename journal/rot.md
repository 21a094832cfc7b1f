# A commit checks only the old data that no other site has

## The problem

A commit looked for rot under every snapshot of up to 1 GiB and 65,536 files, and under no other. That was wrong both ways. Small hosts had all their data read three times each night, although other sites had it.
And a hole of 1 GiB in a file turned the check off for 40 MB of data: on real processes, such a backup was confirmed on two rotten copies, and did not survive the third node.
[Reading all that a night reuses](bugs/backup-confirmed-on-silent-rot.md) would take Halvard's disks 36 hours.

## The rule

`gate.CheckReuse` takes the base, or else the job's newest snapshot, that [a site which counts](counting-on-copies.md) lists. It diffs the new tree against that one, and has the nodes check whatever lies in old packs.
That covers what a lagging site lacks, what was deduplicated silently, and the bases of patches, unless those are chunks that the patches replace in the listed snapshot. With no such snapshot the diff is the whole tree.
If the gate's own check found only new whole chunks on a listed base, there is no second walk.

The limit is 2 GiB as stored, with a chunk counted as at least a page of 4 KiB, which also bounds the walk. The old check covered 1 GiB of files in at most 262,144 chunks, whose pages add 1 GiB more.
Beyond the limit the commit reads no data, and each node scrubs the host's packs at once, beside its ordinary scrub. It then rests as long as that took, so the disks read at most half as much again.

An unchanged backup, on three nodes a site, with eight cores of a shared machine. The reads are those of all three nodes' processes. Each figure is the range of three runs.

| Source | Sites | c806e23a: MiB read | Seconds | Now: MiB read | Seconds |
|---|---|---|---|---|---|
| 16 files, 256 MiB | 2 | 770 | 0.37–0.40 | 0.0 | 0.05–0.07 |
| 50,000 files of 200 bytes | 2 | 35–37 | 0.45–0.55 | 0.0 | 0.16–0.17 |
| 100,000 such files | 2 | 0.0 | 0.29–0.39 | 0.0 | 0.26–0.31 |
| 16 files, 256 MiB | 1 | 770 | 0.47–0.60 | 770 | 0.43–0.50 |
| 50,000 files | 1 | 35–37 | 0.27–0.34 | 35–37 | 0.37–0.56 |
| 100,000 files | 1 | 0.0, unchecked | 0.23–0.29 | 70–74 | 0.66–0.70 |

So a lone site pays for the wider check. A snapshot that is over the limit also pays for the walk that finds that out, of up to 524,288 chunks. That was not timed.

## Options that were not built

These are computed, not measured.

- **Check the first 2 GiB of a larger snapshot.** Aged data lies scattered. At worst that is 32,768 frames on ten nodes, or 136 s of a site's 2,400 seeks a second, for each of 3,000 commits. A cut-off site would not finish its night.
- **Scrub first whatever the catalog shows to be at one site only.** The pack table knows which hosts use a pack, and not which snapshots. Each host's newest snapshot is at one site for part of each night, so this would read everything.
- **Share one rate between the two scrubs.** The other pages of a lone site would then wait twice as long as before.
- **Always check the bases of new patches.** If a tenth of a night's chunks are patches, that is 12 million seeks at a site, or 1.4 hours.

## What failed

We assumed that rot in data which another site has costs only a fetch. The first test of that on real processes hung.

- With two copies rotten and the third node back on an empty disk, repair halted, as if disks were away, until an operator ran `disk accept-loss`. It now takes two such nodes to halt it. The remains of a lost pack are kept either way.
- New patches on the rotten data are given up with it, and return from their remains once their bases have been fetched. That was tried once a minute, and is now tried after 2 s and then ever more seldom.
- While the third node is only down, the site gives nothing up, and so it fetched nothing. Whole new chunks still reached the other sites. Patches could not be read, so their snapshot waited for the node. The next section has the fix.

One wrong guess: I took a further hang for patches that never returned. The test had rotted the new data too.

## Fetching before anything is given up

To give a pack up is final, so it must wait for a node or disk that is away. To store a second copy of a chunk needs no such wait. A read that finds a chunk unreadable in such a pack now notes its name (`store/wanted.go`),
and the node fetches it from any site in reach. Patches name their bases by hash, so they find the new copy. Nothing is fetched if the nodes and disks that are away explain the failure by themselves, or an outage would pull every restore over the WAN.

Two options were not built. Fetching inside the read would let two sites wait for each other, and hold a reader for as long as a capped link takes. Fetching every chunk of the pack needs its trailer, which may have rotted too.

On two sites of ten nodes, a stream of 2.2 GB was backed up, half of two nodes' volumes zeroed, and the stream backed up again with edits behind a 64 kbit cap. A third node was then destroyed and left down.
The other site listed the snapshot 5 s after the cap was lifted. Both sites then gave the right bytes, in 9 s there and 16 s at the damaged site. That is one run.

## The age of the oldest unchecked page

A node notes when it last read each of the 64 parts of its shards, on a clock of its own running time, and saves that each minute. The greater of running time and wall time would also count a site's downtime,
but a clock that jumps a year would then make every node unhealthy for two weeks. So downtime is not counted, nor is the time before an upgrade. The scrub's place is saved too. It used to start at a random part after 22 minutes, so a node that restarted more often never scrubbed.

## No limit after all

With the limit, a backup at a lone site that reused over 2 GiB [could be confirmed on rot](bugs/lone-site-confirms-much-on-rot.md). Only reading everything rules that out, and we now pay for it. The 2 GiB only bound one step of the check, and no commit calls on the scrub.

Packs from after a backup's start were all trusted, [however long ago that was](bugs/long-backup-confirmed-on-rot-in-newer-packs.md). Trusting none would have each commit read all its new data again. Recording who wrote each pack needs a new format, and still trusts a long backup's first packs. So a pack is trusted if it is under an hour old and no snapshot uses it yet.

## A cut-off site must carry on

Without a limit, a cut-off site of Halvard read 625 TB for each night, which takes 36 hours. Three changes now bound that.

**Two silent copies stand for one that answers.** No site frees a snapshot before every site has released it, and a site releases none that it shows. So a cut can hide only that a holder was destroyed, rolled back or damaged.
A commit already relies on one site that has just answered, although that may be destroyed a second later. Two silent holders survive that same fault. So beyond its first step of 2 GiB, the check leaves out a snapshot that two other sites list.
Smaller backups are checked in full, as in release 0.4, since a page that is mended here needs no link. The price is that a larger one, after rot on two nodes and the loss of a third, waits for a link before it restores.
On the nth night of a cut, a site reads what it has added in the nights before. At 0.8 TB a night, that is 3.5 minutes of its disks for each earlier night, if they never seek. This is computed.

**The check looks for a copy before each step,** and starts again from a later snapshot if it finds one. A short gap in a link used to cost the whole read.

**Commits that wait together share their reads.** A node answers from any read that began after the commit's check did, so that proves as much as a read of its own. The busier the disks, the more commits wait, and the more they share.
A node remembers the last 131,072 to 262,144 shards that were asked for, which are 2 to 4 TB of packs.
Eight hosts backed up the same unchanged 200 MB at once, at a lone site of three nodes on a busy machine. In three runs each, the nodes read 4.8 to 5.1 GB before, and 1.7 to 3.5 GB now.

| Option that was not built | Why not |
|---|---|
| Trust a read from earlier in the night, or read while the backup runs | Rot between that read and the commit is [the bug that we had](bugs/long-backup-confirmed-on-rot-in-newer-packs.md). Reading early also saves no bytes. |
| Trust one silent site | A mesh of two can't tell a cut from the other site's end, after which it is a lone site that checks nothing. |
| Read only one shard more than a pack needs | It saves a tenth at ten nodes, and the manual promises every copy. |

**What can't be removed.** Only a read shows rot. So a lone site, or one of two that is cut off, must read each page that a night reuses at least once.
For 3,000 of Halvard's hosts that is 3.3 hours if all their reads are shared, and 36 hours if none are. We have not measured where between those such a site would lie.

## Three spares need no look

A lone site read 1.38 times all that a night reused, or 40 to 74 hours of Halvard's spindles. Between sites, a chunk's second edit had the commit check its first version on every node: 779 MB where the night needs 94.

The fault is rot on two nodes and the loss of a third. Three parity shards survive that unread. So the check passes over such packs, and over the walk too if all of the host's packs are such.
For an unchanged 256 MiB, the twelve processes of a lone site read 371 MB before, and none now (two runs each). [Hot chunks](hot-bases.md) has the figures between sites.

The spares must be there at the commit, and a look can't know that. So the check remembers what it has passed over, and the claim verifies it on the nodes that vouched. If a spare has gone, the commit looks again without that node.
The log refuses the claim if one of those nodes records a bad shard first. A node that is slow for a moment could so start a read of hours. The check therefore asks for it again before each step of 2 GiB.

**What this gives up.** Rot in one page on three nodes used to be found and mended at the commit, and now waits for the scrub. Three parity shards still cover it, but not the loss of a fourth node.
**What it leaves.** With one of twelve nodes down, eleven packs in twelve have two spares, and a lone site reads them as before. A PUT still checks the duplicates among its own bytes.

| Option that was not built | Why not |
|---|---|
| Read a sample, and require a recent scrub | It weakens the first promise |
| Rebuild a rotten base from the other site's copy of the replaced chunk | The patch that maps one to the other may have rotted too |

**A long backup's own packs.** These were read again after an hour, since the site could not tell them from another backup's. The log already recorded the older packs in which an upload found a chunk. It now records the later ones too,
so any other later pack is the backup's own. A backup whose pin has lapsed, or that was resumed, goes by the hour as before.

**Reading during the backup.** We had refused to trust an earlier read, because rot can come between it and the commit. But a check of hours has that gap itself, and rot just after the commit is no better.
So beyond its first 2 GiB, a commit takes any read since its backup began. That moment is a position of the log, so no clock can widen it. Backups that overlap at all now share their reads.
A site with no peer in reach starts on a large base as the backup begins. That would be wasted on a job that replaces all its files, so it leaves out a base that kept under half of its own parent. We counted the bytes of this in a test, and did not time it.

## Tests

`TestACommitChecksOnlyTheOldDataThatNoOtherSiteLists` and `TestALoneSiteReadsOnlyReusedDataThatLacksThreeSpares` count the reads, and `test/e2e/rot_test.go` has the faults. The simulation's fault `rot-and-empty-disk` finds the mutation `halt-for-one-node` at its first seed. At first 231 seeds did not: the flips seldom hit the same page twice, and the drill ran the `accept-loss` that `status` advised.
The simulation never confirms a backup between rot and the loss of a node, so it has no mutation for the commit's check or for the scrub's order.

## An independent check

A model that wrote none of the rule tested it, and made the fix above.

**Found.** Bases counted in full towards the limit. Patches that each take half of two bases counted for twice their size, so a snapshot of 1 GiB, which c806e23a checked, could go unchecked at a cut-off site. Chunks now count for no more than their own size.
The stale listings that it found are in [the copy rule's entry](counting-on-copies.md).

**Did not break.** At lone sites of three and six nodes, two nodes rotted and the third started on an empty folder. Repair gave the packs up and hid the snapshot, and three collections ran. When the old folder was put back, the snapshot was listed again and restored.
Remains are deleted only once every damaged snapshot is listed again or freed, so the later halt keeps the loss reversible.

**Changed tests.** `TestABackupIsNotConfirmedOnSilentRotInTwoCopies` is stricter, with a hole and more data. Three tests of inherited damage had relied on a hole to turn the commit's check off, and now also run beside a site with a copy, which does that. The tests of inspection and of refetching only gained cases.

**Planted faults.** Tests failed for each of these: the age is not loaded, a late scrub is no problem, the commit trusts a base that no other site lists, `ONLY THERE` leaves out retired sites, and `site lost` ignores a silent site.
None failed when patches were not tried again, or when a loss in the trash was called no loss. Both have a test now.
