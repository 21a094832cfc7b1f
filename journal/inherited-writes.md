# What a killed process has left

## The problem

Linux keeps a killed process's unsynced writes, and every reader sees them. A restarted node read such records from the end of a volume, entered them in its map, and gave up their synced twins on flash. No process ever synced that volume again. A power cut then took shards that the site had confirmed.

A model that wrote none of the code found it by reading the code against the contract of `fsync`. Its script killed three nodes between a write and its sync, restarted them, let the backup exit 0, and shut the file systems down. The backup was lost in every run, also on XFS with its default options, and also on 18b3fb4c.

Every test had missed it. The shard package and the simulation cut the power, which drops unsynced writes at once. The drill and the simulation killed nodes, which drops nothing. None aimed a kill at a sync and cut the power afterwards.

## The rule

**A process syncs what it finds before it relies on that.** `inherit.Tree` does it for a file or a tree, and for the names that lead there.

| What an earlier process left | What relied on it | Now |
|---|---|---|
| Records at the end of a volume | The map, a repeated `Put`, and the freeing of a twin | Synced before the scan. If that fails, the volume counts as away |
| A disk's label and its folders | `MakeDir` syncs only a folder that it makes, so new volumes could go with their folder | Synced when the process first sees the disk |
| The end of a copy of the state, or its rename | A cold start, and the judgement of which copies are ahead | The same |
| The site's log and state, the index and the map | All that a node says after its start | Synced under the data folder's lock, before Pebble opens them. No loss was shown here, but the rule no longer depends on what Pebble does as it opens |
| `owner.json`, `disks.json` and folders that were set aside | They are synced before their renames, but the renames may not be | The same |
| An archive's or a seed disk's folder and label | An export that resumes | Synced before the label is read. No loss was shown, since volumes are synced before a label counts them |
| An overlay | A guest's next flush | It already synced its file and name as it opened |
| Files of a restore | A second restore, which finds them unchanged | It already synced those too |
| A restore's target folder | A second restore | Left alone: see below |
| The host's cache | Nothing | It has checksums, and its loss costs only time |

## Options

`BenchmarkStart` opens a store of 20,000 shards in 1,000 volumes. The three builds ran in turn, three times, on a virtual disk that other work shared, so the spread is wide.

| Option | With the map, ms | With the map lost, ms |
|---|---|---|
| No sync, as in 0cc2512b | 12, 55, 16 | 320, 1,266, 281 |
| **Sync the folders, and the volumes that are longer than the map says** | 27, 20, 38 | 1,949, 5,778, 4,653 |
| Sync every volume | 96, 59, 546 | 2,397, 1,828, 3,351 |

The last differs by one argument, the `except` of `folders.inherit`. It needs no exception for volumes, but each start would grow with the store: a sync of a clean file still empties the disk's cache. The map knows only of synced records, so the exception is safe.

An ordinary start costs some tens of syncs, whatever the store holds. A node that has lost its map pays 2 to 5 ms for each volume, which is one or two minutes for a disk of 20,000. Reading their headers takes hours.

Two options were judged on paper:

- **`syncfs` on each file system** is one call, and can forget nothing. But it waits for all that other programs have written, only Linux has it, and the simulation could not see it.
- **Sync only in `scan`,** as the finder's patch did, mends the script. It leaves the folders, for which `TestFoldersThatAKilledNodeMadeOutlastAPowerCut` fails.

## What went wrong

- **Syncing every file would have unlocked the data folder.** A process loses a POSIX lock when it closes any descriptor of that file. So empty files are not opened.
- **The first test of a move could not fail.** It saved the map just before the kill, so the restarted store knew the twin on flash and kept it. The loss needs a map that knows neither record.
- **A restore's target was given the rule, and lost it again.** The test of a target that a killed restore had made passed without the change, even on ext4 without a journal. Each restore would have paid for syncs whose use no test could show.

## Evidence

- The shard package's property test now kills the store at any write or sync. Without the rule it fails within about a dozen cases.
- The simulation's world `power` kills all nodes just before the same sync, and cuts their power later. The mutation `unsynced-inheritance` was found by 2 of 22 seeds, in 295 s of CPU. With the rule, none of 24 seeds failed.
- The drill now cuts real power. One run had 391 backups, three cuts and no violation. A build that does not sync its volumes gave 35 violations at the first cut.
