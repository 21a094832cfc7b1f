# A large backup can be confirmed on top of silent rot

**Found by** A model that wrote none of the code, testing storage.

**Showed as** A backup of 40 MB was confirmed on top of two rotten copies, and did not survive the loss of the third node.

**Cause** Nothing under a snapshot of over 32 MiB or 4,096 files was looked at.

**Fix** In part. [The check on the holders' disks](small-backup-confirmed-on-rotten-parity.md) now covers snapshots of up to 1 GiB and 65,536 files. **Above that the
gap stays**, for the reasons below.

**Test** `TestABackupIsNotConfirmedOnSilentRotInTwoCopies`. The tests of damage that nodes must notice by themselves used a snapshot of 33 MiB to escape the look,
and now use one of just over 1 GiB.

**Cost** The commit of such a snapshot walks its whole manifest, and waits for up to 1 GiB to be read from each of three copies, or 1.25 GiB from twelve nodes
together.

A second model did the sums below again, and corrected one: the scrub reads 35 TB a day, not 33. It found no way to close the gap. Counting a snapshot's stored bytes and not its files'
sizes would cover sparse and very compressible snapshots, and so make the script pass, but would do nothing for the average host. It was not built.

## Why not all

These figures are computed, not measured. A site of Halvard has 24 disks of 12 TB, which read 4.8 GB/s together if they never seek, and it takes the backups of 3,000 hosts.
I assume that such disks are rated for 550 TB of reads and writes a year.

| Before a night's commits | Read, with parity | All 24 disks need | For each disk and year |
|---|---|---|---|
| All of each snapshot: 500 TB | 625 TB | 36 hours | 9,500 TB |
| Each stored byte of those once: a quarter of 180 TB, or more | 56 TB | 3.3 hours | 850 TB |
| **Snapshots of up to 1 GiB, if all 3,000 were of that size** | 4 TB | 14 minutes | 61 TB |
| The scrub, as it is | 35 TB a day | | 530 TB |

The first row does not fit in a day. The second is a scrub of a quarter of the site each night, and more than doubles the wear of disks that the scrub already takes to their rating.
It also needs hours between the look and the commit, so it would narrow the gap and not close it. Spending 1 GiB on a part of each larger snapshot was not built either: for
the average host, of 167 GB, that covers 0.6% a night, where the scrub covers 7% or more.

So most of Halvard's hosts are above the limit. One of them loses a confirmed backup if the same page of a pack rots on two nodes between two passes of the scrub, and a third node with a
shard of that pack is lost before the next pass. If each disk gains 100 bad pages of its 3 billion in a pass, independently, a pass leaves the site with
5.5 billion rows of ten pages × 45 pairs × (100 / 3 billion)² = 0.0003 such places.

**Later:** [One rule for rot](../rot.md) replaced these limits.
