# One rule for two files that need one name

The backup no longer works this way: see [Never drop what was read](displaced-files.md).

## The problem

[The second look](second-look.md) may find another file under a saved name. Its rules had grown case by case, and five cases still lost or mixed files with exit 0.
Each leaves the folders exactly as some ordinary event does, which needs the opposite answer:

| This | Looks like |
|---|---|
| A missed file is moved over a saved one, and rewritten | A log is rotated out of the sources, and a new one begun |
| A saved file leaves the sources, and a missed one takes its name | `mv new old` |

So no rule about the folders alone can be right. The backup must know whether the saved file still exists, and how the newcomer came.

## Options

| Option | Why not, or why |
|---|---|
| Keep both, one under a made-up name | Each state file that is replaced during a backup would leave a stray file in every restore |
| Exit 3 whenever it can't tell | Every live server would, every night |
| List all names before the walk | That is a walk too, and has the same race |
| A file handle for each saved file | It needs root and a call for each file. A log that was rotated and compressed is deleted too, so the new log would replace it |
| **Hear of renames from the start of the walk** | It costs a call for each folder, and answers both questions |

Only the last was built. The rule is the table in `internal/host/backup/settle.go`. Only what was heard counts, so a file server or a full table leaves the backup with the files' times, as before.
The watch holds nothing open on a disk, which could otherwise not be unmounted.

## Without root

inotify had been rejected because it gives only names. But a file can be followed from name to name, and a `stat` of its last name tells its age. One that gets away from 16 looks in a row counts as old.
One that moves to a folder which is not watched counts as existing, so such a backup can exit 3 where root's would know that the file was deleted.

A file that keeps moving to folders made for it still evades a backup without root, and so does one that another client of a file server renames. Neither leaves anything that a temporary file does not.

## Wrong guesses

`TestATreeThatChangesDuringItsBackupLosesAndExposesNothing` now also rewrites moved files, and moves saved ones out of the sources. It excuses only the paths that the backup has named. The old rules fail 35 of its 200 seeds.
The first version of the new rule failed a few of 3,000, and of 1,000 chains of renames. None fails now.

- It took a folder that had been saved under its new name for safe. But a marker there may exclude its files, so each file counts by itself.
- It took a deleted folder for worthless, although a saved file had first been moved out of it.
- It raised the alarm for a file that had moved during the last sweep, and was saved under its old name.
- It did not remember that the files of a displaced folder had lost their names.

## Costs

Processor seconds, as the median of five runs on a loaded machine. "Live" has two logs that grow and are rotated and compressed, state files that are replaced by rename, and mail that passes through three folders.

| 100,000 unchanged files in 5,000 folders on ext4 | Before | Now | Now, with inotify |
|---|---|---|---|
| Quiet | 1.12 | 1.07 | 1.08 |
| Live, the mean of 40 | 1.38 | 1.51 | 1.51 |
| Of those 40, exit 0 | 40 | 40 | 40 |

A backup of one file takes about 0.03 s longer.

## A deletion may be a move

A move to another disk is a copy and a deletion. So the backup also hears of deletions and creations, and only an overwrite shows that a saved file is gone.
With root it asks for them folder by folder, and for the whole disk only beyond 4,096 folders, so that deletions elsewhere can't flood a small backup's queue.

At first a new file could not displace a deleted one. That only moved the loss: 13 of a tester's 37 sequences then lost a file that was still in the sources, since an edit makes an old file look new. It was undone.

Now deletions choose no winner, and only raise the alarm. The snapshot is partial if a saved file was deleted under its name, and its successor came from another folder and may be older than the backup.
With root, a young file that was renamed only once is known to be a temporary one. Without root that is known only if it came from a folder which the walk has passed.

Two cases stayed open, until the backup [heard of reads](reads-before-deletions.md). In both the newcomer won, and the backup named the path and exited 0.
`mv f /archive; mv tmp f` gives the same events as `rm f; mv tmp f`, which is how many programs replace a file.
And `mv log.2 /archive; mv log.1 log.2` gives the same as `rm log.2; mv log.1 log.2`. For that one:

| Option | Why not |
|---|---|
| Exit 3 | The second is how logs are rotated every night |
| The saved file stays | That leaves out a file which was in the sources throughout, for one that has left them |
| Hear of reads too, since a move reads the file first | That is an event for each file that a server sends. `gzip` reads and deletes too, and inotify does not say which reads are the backup's own |

None of these was built then. Without its excuses for copies, the property test then failed 4 of 6,000 seeds: 2593, 3642, 5177 and 5789. In each, a saved file lives on only as an excluded copy, and an older file takes its name.

## What was left

- A file that moves between disks onto a saved name, and is then read and edited in place, has the times of a new log. The saved file stays.
- If a saved file has left the sources and a compressed copy of a missed one takes its name, the saved file stays. The backup names the path and exits 0, since every rotation whose older logs are excluded looks the same.
