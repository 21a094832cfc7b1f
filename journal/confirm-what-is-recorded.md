# Confirm only what the disks have recorded

## The problem

A site with `--disk` promises to come back from its disks with all that it has confirmed. The gate had two exceptions, and each was a known loss.

- A node whose first disk had no room for the old shards that a backup reused was left out of that backup's copies.
- On disks that another program had filled, a delete was confirmed even if no copy of the state had it. In one run, 52 of 60 such deletes were undone.

The first came from a mechanism that kept growing. `disk add` returned at once, so each commit had to find the old shards that it reused and have them moved. Collection then had to do the same for twins, and had to avoid copying onto small disks. Many files in `bugs/` are about that mechanism.

## First disks

**`disk add` refuses first disks on which the node's shards don't fit, and returns when they have moved and a copy of the state is there.** Until then the site is not healthy, and each commit first moves the old shards that it reuses.

| Option | Why, or why not |
|---|---|
| Move what each commit reuses, as 0cc2512b does | It covers backups made during the move, but never the older ones, and nothing tells a script when those are safe. It had the loss above. |
| Have settling wait for the whole move, as it does for flash | One rule, and no gap. But a site whose nodes all start with their first disks would confirm no backup for hours. Judged on paper. |
| Only wait in `disk add` | It was built, in c83bad4c, and saved about 400 lines. But a backup that was confirmed during the move no longer came back from the disks, as it did under 0cc2512b. The move can take a day, and a node that is started with its first `--disk` has no command that waits. Collection could also drop a chunk on the disks for its twin in a data folder. |
| **Both** | When the command exits 0, old backups are on the disks too, and new ones are there when they are confirmed. |

A node that is started with a disk which is too small still counts as one without disks, for the backups that reuse what does not fit. The site is then not healthy, and says why.

**What it costs.** With 300 MB on each of three nodes, the commands took 1.8, 0.6 and 0.6 s. With no shards, or for a second disk, they took 0.05 to 0.11 s. That is one run on a busy machine. By arithmetic, 40 TB take about a day onto four spindles.

Two things showed only once it was built:

- **A refusal needs a command that takes several disks.** Otherwise a node with 40 TB could never move to disks of 8 TB. Each folder is still a call of its own, which names those that follow.
- **The old test for room asked for a free tenth of the disk,** however little was to move. As a refusal, that would have turned an empty node away from a disk that is nine tenths full. The disks must now keep that tenth, or else as much again as moves.

A site that had its first disks under 0.4 was a third known loss, until its last node was upgraded. No node runs beside 0.4 any more, so that is now a step of the upgrade.

## Deletes

**A delete is confirmed only when it is settled, like any other write.** Each node's copy of the state has a reserve for that, and beyond it the answer is 503. While too few disks have any other room, writes that are not deletes are refused, so they can't use the reserve up.

| Option | Why, or why not |
|---|---|
| Refuse, with no reserve | It was built and undone [before](unsettled.md). A full site then confirmed no delete at all. |
| A file of ballast, which is deleted when needed | Whatever filled the disk may take the freed space. If root filled ext4's reserved blocks, freeing some gives the node none. Judged on paper. |
| **Space allocated beyond the end of the copy itself** | Nobody else can take it. A restarted node must begin a new file, so it frees the old one's reserve first. |
| A hundredth of each disk | Only one disk of a node has the copy. An empty node on a large shared disk would take 1 GiB, and so would each node of a test. |
| A hundredth of the node's shards, with no least size | It was built, in c217c576. A nearly empty site refused even the first batch of 1,000, and every change after it. |
| **A hundredth of the node's shards,** from 4 MiB to 1 GiB, and at most a hundredth of the disk | More data takes more deletes. The drill's check that space returns leaves out those 4 MiB, and no more. |

### Refuse before the reserve is gone

At first, deletes were let in until a copy failed. But the failed delete had taken effect, and a copy that lacks one change can take no later one. So one batch too many ended every confirmation, also of the `forget` that would have made room. No size of reserve mends that.

**The gate now asks the nodes how much room their copies have, and refuses deletes that might not fit,** beside those that [any node is making](bugs/deletes-at-once-take-the-room-to-restart.md). That costs one more round of reports for each request, and only at a full site. Deletes also leave two things alone:

- **Room for a new base,** since a restarted node must begin a new file. That file takes over the old one's reserve as soon as it is begun. Before, the freed space went to whatever had filled the disk.
- **A quarter of the reserve,** for the operator's commands and for collection.

On disks of 400 MB, with a program that took all free space each second, six clients had 2,160 deletes confirmed on ext4 and 2,000 on XFS. After two restarts, `forget` and `gc` freed 95 MB on each disk. No confirmed delete was undone by the loss of the data folders, and no refused one had been made. The same reserve held 6,000 deletes when nothing was left for afterwards. At about 1.2 kB each, a node with 50 GB of shards has room for all 300,000 that may wait for a seal.

**What it costs.** Each node gives up the size of the state and at most 1 GiB more, and makes one `fallocate` for each new copy or eighth of the reserve. It takes only free room, so collection keeps its own reserve. A site that is already full when it is upgraded gets the reserve when it next has room.

A restart frees the reserve for a moment. If root has filled the blocks that ext4 keeps for it, the node can't take that space again, and keeps no copy until some is freed. To avoid that, a new file would have to be written over an old one. That was judged on paper, and not built.

### What went wrong

- **The last write before the reserve ran out was cut short,** which looks like rot. A site that came back then said that it had lost changes. A write that lengthens the file now allocates its space first, and so fails whole.
- **The first version allocated ranges that the file already had.** As far as is known, XFS asks for free space for the whole range even then, so that could fail just when the reserve is needed. It was changed before any run on XFS.
