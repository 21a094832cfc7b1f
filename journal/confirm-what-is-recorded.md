# Confirm only what the disks have recorded

## The problem

A site with `--disk` promises to come back from its disks with all that it has confirmed. The gate had two exceptions, and each was a known loss.

- A node whose first disk had no room for the old shards that a backup reused was left out of that backup's copies.
- On disks that another program had filled, a delete was confirmed even if no copy of the state had it. In one run, 52 of 60 such deletes were undone.

The first came from a mechanism that kept growing. `disk add` returned at once, so each commit had to find the old shards that it reused and have them moved. Collection then had to do the same for twins, and had to avoid copying onto small disks. Many files in `bugs/` are about that mechanism.

## First disks

**`disk add` refuses first disks on which the node's shards don't fit, and returns when they have moved and a copy of the state is there.** Until then the site is not healthy, and the node counts as one without disks.

| Option | Why, or why not |
|---|---|
| Move what each commit reuses, as 0cc2512b does | It covers backups made during the move, but never the older ones, and nothing tells a script when those are safe. It had the loss above. |
| Have settling wait for the whole move, as it does for flash | One rule, and no gap. But a site whose nodes all start with their first disks would confirm no backup for hours. Judged on paper. |
| **Wait in `disk add`** | No commit or collection knows of the move. When the command exits 0, old backups are on the disks too. |

**What it gives up.** A backup that is confirmed during a move is only as safe as the day before. Under 0cc2512b it came back from the disks, if they had room. A node that is started with its first `--disk` has no command that waits, so `status` must say when its move has ended.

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
| A hundredth of the node's shards, and at least 4 MiB | It was built. An emptied toy store then kept more than a twentieth of its space, which 1 of 6 seeds of the world `storage` showed. |
| **A hundredth of the node's shards,** up to 1 GiB and a hundredth of the disk | More data takes more deletes. A nearly empty store has only the 128 KiB of zeros at the end of its copy. |

A reserve of 4 MB held 6,000 deletes in batches of 1,000, on ext4 and on XFS alike. That is about 0.6 kB each, so a node with 20 GB of shards has room for all 300,000 that may wait for a seal. Single deletes take a page each: 124 fitted into 640 KiB.

**What it costs.** Each node gives up at most 1 GiB, and makes one `fallocate` for each new copy or eighth of the reserve. It takes only free room, so collection keeps its own reserve. A site that is already full when it is upgraded gets the reserve when it next has room. A nearly empty site on brimful disks used to confirm 100,000 deletes without recording them, and now refuses even the first batch of 1,000.

A node that restarts on a brimful disk needs room for a new base. If that is larger than the reserve, as for 12 million packs, the node keeps no copy until some space is freed.

### What went wrong

- **The last write before the reserve ran out was cut short,** which looks like rot. A site that came back then said that it had lost changes. A write that lengthens the file now allocates its space first, and so fails whole.
- **The first version allocated ranges that the file already had.** As far as is known, XFS asks for free space for the whole range even then, so that could fail just when the reserve is needed. It was changed before any run on XFS.
