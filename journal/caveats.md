# Which of the manual's caveats stay

## The problem

A model that wrote none of the code listed the manual's exceptions to the five promises, its contradictions, and the limits that had been added after failing runs. Several of those were bugs that had been written down and not fixed.
A caveat may stay only if no fix is possible, or after an attempt has failed. Those that were fixed have their files in [bugs](bugs/), and the open ones are in the [known issues](../docs/known-issues.md).

## No fix is possible

| Caveat | Why |
|---|---|
| Disks must honour `fsync`, and no node may be resumed from a copy of its memory | Neither leaves a trace that a node could read. |
| A site that is lost before another has a snapshot loses it. So does one whose voters mostly go back to old disks. | Only waiting for a second site prevents that, and a cut-off site must take backups. `--wait-for 2` is that wait. |
| A cold start needs more than a majority | Any one node may have come back with an old disk. Each commit must then be on [two disks that answer](restarts.md). |
| Nothing restores with more nodes away than parity covers, and damage is listed until it is found | The bytes are out of reach, and rot shows only to a read. |
| A rolled-back site learns of that only from another, and may first accept an `undelete` that comes too late. Sites don't wait for one that they never heard of. | Its disks are exactly those of an earlier, true moment. |
| An `undelete`, `hold` or `lock` that exits 4 can be lost | No other site has it, which is what the exit code says. |
| Between siblings, `latest` may be the earlier one. A missed confirmation can make a second snapshot. | With no cache and wrong clocks, nothing orders them. A host can't tell a lost reply from a lost request, and the next site may be cut off from the first. |
| Of writes to one key that were made apart, one wins | S3 can show only one. The other stays in a restore point, and the clash is reported. |
| A full site falls behind, and its last copy of a job may be an old one | It has no room. To drop the old copy first would leave it with none if the other sites were then lost. |
| The check for a disk in use sees no user on another host that takes no lock | Nothing that this host can read differs from an idle disk's. So such a target [needs `--replace`](proof-of-idleness.md). |
| A write that bypasses a running QEMU can be missed for up to 29 backups | [Any block that is not read may be the one](changed-blocks.md#can-a-bitmap-be-proved-right). |
| A quota can be used once on each side of a cut | Neither side knows what the other took. |
| A rebuilding site that is cut off knows no quotas, and no revocations if it has lost every `revoked.txt` | Its empty disks are those of a mesh that never had any. It could only refuse every backup, and a cut-off site must take them. |
| A policy does not lock a backup that a cut-off site dates before it | No record orders the two. A site that was down, and whose clock stood still meanwhile, has the disks of one that made the backup earlier. Locking all such backups [locked old ones for years](bugs/locking-policy-brings-back-older-forgotten.md). |
| Root on a node, or the kit with a changed program, can trash a locked snapshot | They hold the site's signing key. The other sites keep the snapshot until their own locks end. |
| A host can infer from timing or its quota that the site has a chunk | That is what deduplication across hosts saves. [Replies no longer show it](bugs/reads-show-what-the-site-had.md). |
| A rebuilt site serves no S3 reads while a third site is away | [That site may have what it once confirmed](s3-admission.md). |
| A lost file list keeps the data from before its loss | The list may name any of it. |
| Before Linux 5.8, a restore may not notice a write that the disk lost | `syncfs` reported no errors. |
| `import-restic` copies again a snapshot that was forgotten and freed | Nothing in the mesh remembers it. A list on the importing machine would also pass over one that the mesh had lost, so it keeps the data. |

## An attempt failed

**A clock that was set back can widen a gap in the floor.** I gave `TestTheFloorHoldsForYears` clocks that go back by up to ten days at sites that are also down, cut off or rebuilt, and 12 of its 120 histories failed.
With each gap also measured by the dates that ancestry corrects, 10 still failed. A step back shows in the dates only if it is longer than the time between two snapshots that are left.
For a site that was down [no fix is possible](retention-floor.md#an-independent-test). Trusting no date among snapshots that arrive together would keep every backup of every cut for a year.

**A young job can lose all of its content to base64 over two backups, without a flag.** With one backup before the attack, its first half passes for the job's usual pace. I let no later backup explain a loss from a job's first snapshot, and 56 checks of the detector's tests failed: every new job of nightly dumps was flagged for good.
The floor keeps a job's first snapshot for a year, so it is lost only with the floor off.

## Choices

- A sudden loss of under four fifths that leaves legible content, and does not halve the job, gets no flag. The manual promises none: it keeps the snapshot before for *up to* 100 backups, and then leaves it to the floor, which `TestTheFloorHoldsForYears` checks for every snapshot, whatever its content.
- A mount protects only its last 16 snapshots, for an hour. That matters only once a snapshot has expired and left the trash, and a read then fails, since every chunk is checked. A mount hears of no file's closing, so without a limit one `find` would stop the site from freeing anything that it had listed.
- A site does not fetch a snapshot that expired before it arrived. Policies wait for every site with room, so this concerns what an operator forgot, and new or full sites. Fetching it would keep `forget` from stopping a mistaken backup that fills every link and site.
- Writes to buckets can exceed a quota by a sixteenth if the host changes sites. An exact count would cost each write a round trip to the farthest site. Backups pay that once, and [are exact](bugs/quota-twice-for-quick-jobs.md).
- The [floor](retention-floor.md) stands in place of guesses about slow attacks.
- Up to 15% of a site may stay [garbage](steady-collection.md).
- A bucket's locks last at most a year, although the longest lock is ten at first. Any host's key can set them, where a snapshot's lock takes an administrator.
