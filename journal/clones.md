# Telling a host from its clones

## The problem

A virtual machine was copied with its profile, and both copies backed up the same paths each night. Every backup exited 0, `report` had no finding, and `--keep-daily 14` put the original's snapshots in the trash in favour of the clone's. A snapshot did not say which machine had made it. A model that wrote none of the code found this, playing an administrator.

A reinstalled host also has a new machine ID, and must continue its history. So the question is when two machines are two histories.

## Options

Only the last was built. The others fell to the counter-examples below.

| Option | Why not |
|---|---|
| Refuse the second machine, or make the machine part of the job | Each reinstallation would need an operator, or leave a job whose snapshots never expire. |
| Look for A, B, A in the catalog's order | A host that is reinstalled at a cut-off site makes that order too, since its first backup can have a lower Lamport clock than the old machine's last. And the evidence expires: with `--keep-last 1` and no trash, each backup frees the one before, so that no catalog ever shows three. |
| Have the site begin a new job when a machine returns | The snapshots from before that moment would stay in one mixed job, so the original's floor would start afresh, and the mixed job's snapshots would never expire. |
| Wait for A, B, A, B, as jobs that take turns do | A clone that runs once would lose its only snapshot to the original's next. |
| **Each record lists the machines that its ancestors had** | Chosen |

Two machines have alternated if each is in the other's list. That goes by cause and effect, needs only their two newest records, and gives every site the same answer. The split is a view, not a stored fact. So it reaches back over each machine's whole past, and ends when an operator forgets the clone's snapshots.

## What went wrong on the way

- The first plan kept the latest 16 machines in the list. With 50 clones that run in the same order each night, no two are ever in each other's lists. The list now keeps its earliest 32 and latest 32, so the original is in all of them. One pair then splits the whole dataset.
- Only root can read the firmware's UUID. A job that root and a user ran in turn would have been two machines. The two values are therefore separate halves, and a backup without the UUID is given the last machine with its machine ID.
- The keys were first written only once all sites had format 6 on. A new site reached that a second after it was ready, and backups in that second had no machine. An older site that skips the keys is no worse off than without them, so a site now writes them once its own nodes are upgraded.
- Policies were not the only rule that took one job for one history. The detector compared each clone with the other, and an unreadable file was carried forward from the other machine's snapshot.

A model that wrote none of the code then found these:

- A clone at a cut-off site follows the original, but the original can't follow it. After three nights apart, `latest` and `restore-hosts` chose one of them and exited 0, and a policy counted them as one. Cause and effect can't tell that from a reinstallation. So two machines have also alternated if the earlier one has backed up at another site after its successor began, by the sites' clocks. A wrong clock can make a false finding that way, which only keeps more.
- If root's first backup and a user's ran at the same time, they could stay two machines for good. So did a container without a machine ID beside its host. And once a user's backup had come first, each later one took all newer snapshots for a clone's, and did not build on them. Two machines now differ only by a value that both have.
- `latest` read a dataset whole only if its newest snapshot had followed another machine, which one from an older site never has. It now reads the first matching host's datasets whole. A newest snapshot without a machine is a choice of its own, which `export` had left out.
- `report` judged one snapshot of each machine, and so hid an attack on its other job. And when an operator forgot a last good snapshot, the clone's took its place.

## Gains and costs

With six alternating nights and `--keep-last 2`, each machine keeps two snapshots, where before each kept one. With `--keep-last 1` over 30 nights, each has the floor's one a week, where before each had one in two weeks.

- A record grows by 11 bytes, and by 8 for each earlier machine, up to 64.
- `latest` reads all records of one host's matching datasets, and not only the newest. With 1,000 snapshots, `ls latest` took 0.05 to 0.13 s instead of 0.02 s, in three runs on eight busy cores. `report` reads a dataset whole if it has had a second machine.
- A clone's first backup looks like a reinstallation. A policy may let the original's last snapshot give way to it, as far as the trash, before the original backs up again.
- A host that moves to a standby with another UUID, and back, counts as two machines. So do containers that read their nodes' UUIDs. `backup --machine-name` says that they are one.
- While a dataset is split, a machine from before a reinstallation has a history of its own too.

## Before the clone is known, and clones with equal IDs

Two losses were left. A clone's first backups expired the original's, and clones with equal IDs were never told apart. Equal IDs are common, since only root can read the UUID.

Nothing can tell a clone's first backup from a reinstallation's. So the earlier machine now keeps its own history until it has had time to back up again.

| Option for that time | Result |
|---|---|
| Keep only the earlier machine's newest snapshot | Not built. An hourly clone still pushes out all the others under `--keep-last`. |
| Five weeks for all | Not built. A job that runs on a new machine each hour would keep 840 snapshots. |
| Count from the new machine's first snapshot | Not built. That snapshot can be freed, and the time would then never pass. |
| **A week more than the machine's longest interval, up to the job's last backup but one** | Chosen. The very last does not count, since a quarterly clone may run an hour ahead of its original. |

| Option for equal IDs | Result |
|---|---|
| The kernel's boot ID | Not built. One machine never returns to an earlier boot, so it is exact. But it misses machines that are restarted between backups, can't tell a clone's first backup from a restart, and needs code for each system. |
| A counter in the cache | Clones that start at the same minute both count from 10 to 11, for ever. The steps are now random. |
| A cache that is behind takes a new machine ID at once | Not built. A machine that is rolled back and later loses its cache would return to its first ID, and `latest` would refuse to choose. So would one with two caches. |
| A cache that is behind forks, and alone takes a new ID once the original has named it | Built first. A model that wrote none of the code [broke it in four ways](bugs/stamps-gave-the-past-to-the-faster-clone.md). |
| **A cache that is behind forks. If the old line goes on too, both take a new ID** | Chosen |

A fork counts only for policies, where an error keeps more. A cache that is not behind, and sees a fork of its line, takes a new salt for its ID. That answers all its forks at once, and they do the same.
An empty cache takes over the dataset's salt, unless the dataset is cloned. A cache in another folder, or on a machine with another ID, starts a line of its own and is no fork.
A fork also records how far the old line had come. Without that, a second rollback to the same image would pass for the original, once the line's later snapshots were freed.

- A record grows by about 15 bytes, and the start of a backup reads those since the cache's last snapshot, which is usually one. It reads the whole dataset if that has had such a clone.
- A reinstalled or rolled-back host keeps both histories for about eight days. A job that runs on a new machine each time keeps all of its last eight days, unless it gives `--machine-name`.
- A clone with equal IDs whose cache was emptied is still not found. It leaves the same records as a second user of one machine.
- Such clones are one machine until a site knows that one is behind: for one backup if they start together, and for the length of a cut.
- One that backs up only once looks like a rollback and its undoing, so its snapshot joins the original's history after that week.
- If such a clone and its original each back up one dataset from two caches, each cache gets an ID of its own. `--machine-name` ends that.
