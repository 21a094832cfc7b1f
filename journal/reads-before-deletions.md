# A deleted file is gone only if nobody has read it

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

A saved file is known to be gone if it was overwritten, or deleted without having been read under any of its names. Any other stays in the snapshot, or the snapshot is partial.
If reads were not heard, since the queue overflowed or the file was renamed into a folder that was not watched, it counts as read.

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

## Wrong guesses

- The first version counted any read under the name. An editor's or `sed`'s read of the *newcomer* then raised the alarm. Two queues have no common order, so the second hears deletions and renames too.
- inotify reports a rename in two halves. If a drain fell between them, the file seemed to have left for a folder that was not watched.
- A close was taken for a read by whoever made it. But a child that the backup starts may be the last to close one of the backup's own files, which raised one alarm in 1,000 tests. So it hears of opens too.
- It asked at the end whether a folder's reads were heard. But the walk may have come to that folder only after the file had passed through it.

`TestWhateverBecomesOfASavedFileAndItsNameNothingIsLeftOutInSilence` tries ten fates of a saved file with twelve ways to take its name. In a first form, which tried most pairs both with and without root, the old rules failed 96 of 216 cases.

## What no rule can tell

- A program reads a file, writes its next version, deletes the first and renames the second. That is also an archive's move with the next file ready. The backup exits 3.
- A saved file is read and deleted, and a missed one is then copied to a temporary file without its times, which takes the name. That is also a cache. The saved file stays, and the backup says so and exits 0.
- Some files are moved out of a folder to another disk, and it is then renamed aside, replaced and deleted. That is also the web site.
- A file is copied before the backup has come to its folder, and deleted afterwards. That is a deletion.
