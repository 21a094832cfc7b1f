# A deleted file is gone only if nobody has read it

The backup no longer works this way: see [Never drop what was read](displaced-files.md).

## The problem

[The rule for contested names](contested-names.md) still lost saved files with exit 0, and each patch had moved the loss.
The losses had one cause. A move to another disk ends in a deletion, and so do things that every server does at night:

| This must not be lost in silence | This must exit 0 |
|---|---|
| `mv f /archive; mv tmp f` | `rm f; mv tmp f` |
| `mv log.2 /archive; mv log.1 log.2` | `rm log.2; mv log.1 log.2` |
| `mv f f.1; mv new f; mv f.1 /archive` | `mv f f.1; mv new f; rm f.1` |

The two sides have the same renames, creations and deletions, so no rule about those can be right. They differ in one thing: a move reads the file.

## The rule

A saved file is known to be gone if it was overwritten, or deleted without having been read under its last name. It is also if a process that has not read it deletes it and makes the next, as `tar` does, which only root can tell. Any other stays in the snapshot, or the snapshot is partial.
A file that was renamed into a folder that was not watched counts as read.

That alone would raise the alarm on three ordinary hosts. In the first two the saved file can stay, so there is no need for one.

| Host | What happens |
|---|---|
| A cache serves a page, drops it and fills it again | The newcomer was made after the deletion, so it is no next version of the saved file. It loses |
| A log is compressed a day late, and the live one takes its name | The snapshot has the newcomer already. It loses |
| A web site is renamed aside, replaced and deleted | A move would have read every file. If one was not read, the folder counts as deleted |

## Options

| Option | Why not, or why |
|---|---|
| Keep each saved file that was deleted | It was built, and lost the newcomer in 13 of 37 sequences |
| Exit 3 for each | Every rotation would |
| Keep both, one under a made-up name | Restores would get files that never existed |
| Count a read only if the same process deletes the file | It needs root, and misses `cp` and `rm` |
| inotify for reads | It does not say which are the backup's own |
| **A second fanotify queue** | Any user may have one, it tells the backup's own reads from others, and a flood of reads can't push out a rename |

## Costs

100,000 unchanged files in 5,000 folders on ext4 took 1.04 s of processor time where they had taken 0.87, as the median of five runs on a loaded machine.
Beside a cache, state files, mail and five kinds of `logrotate`, 16 of 16 backups exited 0, half of them without root.
While a backup of over 4,096 folders runs, each open on that disk costs an event. On a loaded machine, an open, a read and a close took 7.2 µs of processor time where they had taken 4.0.

## Wrong guesses

- The first version counted any read under the name. An editor's or `sed`'s read of the *newcomer* then raised the alarm. Two queues have no common order, so the second hears deletions and renames too.
- inotify reports a rename in two halves. If a drain fell between them, the file seemed to have left for a folder that was not watched.
- A close was taken for a read by whoever made it. But a child that the backup starts may be the last to close one of the backup's own files, which raised one alarm in 1,000 tests. So it hears of opens too.
- A model that wrote none of the code then found four more. A read under an earlier name counted, so a `zgrep` before a rotation raised the alarm. So did any overflow of the queue, which readers elsewhere on a loaded disk cause: now only what was heard counts.
  A file that was edited on its way passed for a cache's. And without birth times, a reused inode passed for a saved file.
- It asked at the end whether a folder's reads were heard. But the walk may have come to that folder only after the file had passed through it.

`TestWhateverBecomesOfASavedFileAndItsNameNothingIsLeftOutInSilence` tries ten fates of a saved file with twelve ways to take its name. In a first form, which tried most pairs both with and without root, the old rules failed 96 of 216 cases.

## What was left

- A program reads a file, writes its next version, deletes the first and renames the second. That is also an archive's move with the next file ready. The backup exits 3.
- A saved file is read and deleted, and a missed one is then copied to a temporary file without its times, which takes the name. That is also a cache. The saved file stays, and the backup says so and exits 0.
- Some files are moved out of a folder to another disk, and it is then renamed aside, replaced and deleted. That is also the web site. Only the order of those deletions and the rename differs, and the backup does not keep it. `test/known/run files` shows this.
- Another client of a file server raises no events at all. A file that it keeps renaming is listed and not found, and leaves its folder changed, exactly as a temporary file does. To exit 3 for that would be to do so for every share that is in use.
- `rm -r d/*` and a refill while the walk is in `d` gives old files and new with exit 0. So does writing the same files in place: both gave the same snapshot. No name is lost, and a backup of live files does not show one moment.
- No read is heard in a btrfs subvolume, which can't share a queue with another file system, on an overlay, or after the queue has overflowed. Nor is one of a file that is open for writing too, or has another link. There a moved file still gives way. A queue for each file system was not tried.
- Without root, a folder that is rebuilt with temporary files or `chmod` raises the alarm.
- A file is copied, renamed and then deleted. That is also a `zgrep` before a rotation, so the file gives way with exit 0.
- Of 52 ordinary changes during one paused backup, 8 raised the alarm with root and 16 without. Before this rule, 1 and 3 did. Among the new ones are a folder that is swapped for its copy, and without root a file that is edited through another disk.
- A file is copied before the backup has come to its folder, and deleted afterwards. That is a deletion.
