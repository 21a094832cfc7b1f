# What a backup of live files can vouch for

## The problem

A model that wrote none of the code found 15 bugs in [the first design](live-source.md). Most had one of three causes. The sweep judged each name alone, and counted on
finding a replaced file elsewhere. Wherever it declined to look, the folder counted as unchanged. And a thing chosen for speed, such as the base or a file's times, was taken for the truth.

## Who gets a contested name

A name holds another file than the one that was saved. The snapshot has room for one. [Later work](contested-names.md) has changed these rules, and the watch that is described below.

| Option | Why not, or why |
|---|---|
| The newcomer, as before | A log that was rotated to an excluded name is lost for good |
| The saved file | A file that moved onto the name from ahead of the walk is lost |
| The newcomer unless the snapshot has it already, judged name by name | Its other name may be contested too. A chain of renames then needs a sweep for each link |
| Both, one under a made-up name | It loses nothing. But a package upgrade during a backup would leave files that never existed in each restore |
| A file handle for each file, to ask whether the saved one still exists | It costs a call for each file of every backup, needs root, and there is still only one name |
| **Collect a sweep's contests, settle them together, and let the next sweep save the winners** | A newcomer wins only if the walk may have missed it, or if the saved file is also saved elsewhere. A file that gives way then wins its own new name |

Only the last was built. It replaced the rules about what had changed during a sweep.

One case has no right answer. The saved file leaves the sources, and a file that the walk missed takes its name. Unless the first is still in that folder, this looks exactly like
`mv new old`. The newcomer wins, and the backup names the path. If the first is still there, it stays, and the backup exits 3.

These rules alone were wrong twice. They [lost a log that was compressed onto the head of a chain](bugs/rotated-log-is-in-no-file.md), and they [mixed a swapped folder with its successor](bugs/swapped-folder-is-saved-as-a-mixture.md).
Letting every successor win would lose a whole folder that was rotated out of the sources. So it wins only if the old folder both changed and moved while the walk was in it.

A missed file that moves onto a saved name and is then rewritten, as by `sed -i`, leaves a new file under that name and no trace of the saved one. So does a log that is rotated out of the sources.
The saved file stays, since the next backup gets the newcomer, while the saved one might be lost for good.

`TestATreeThatChangesDuringItsBackupLosesAndExposesNothing` makes up to 40 changes in a backup. 18b3fb4c fails 54 of its 200 seeds. The first version of these rules still failed a few
of 4,000. A folder that was moved under a private one during its own walk kept its open mode. A file counted as saved in a folder that then gave way. And a newcomer won although the
snapshot had it, since its old folder had been swept just before it left. None of the 4,000 fails now. The test allows the case above only if the backup has named it.

## Files that are never where the backup looks

Exit 0 had come to mean "unless the snapshot is busy". A file that moved once in the walk and once in the sweep was lost, since a second sweep followed only if the first had found something.

| Option | Why not, or why |
|---|---|
| Exit 3 whenever the snapshot is busy | Every live server would, every night |
| **Always sweep four times while folders change** | A file must now evade five looks. One that is renamed all the time still does |
| inotify on the folders that have changed | It gives only names, so it can't tell a queue's new files from old ones. A file can also move to a fresh folder each time |
| **fanotify on the file system of a busy folder** | One mark gives a handle of each renamed file. At the end the backup asks whether one that left a busy folder is old, exists and is not saved |

The watch starts only when a sweep has met a busy folder and the walk may have missed something. It needs root and Linux 5.17. It does not see other clients of a file server, or moves between disks,
and it follows 65,536 renames in a sweep. Beyond that, a busy snapshot can still lack a file that evaded all five looks.

Of 20 backups of 200 folders on ext4, so many lacked a file and exited 0. The number that exited 3 is in brackets.

| Meanwhile | 18b3fb4c | Now |
|---|---|---|
| One file moves among the folders at full speed | 13 (2) | 0 (11) |
| One file is renamed within its folder at full speed | 18 (1) | 0 (15) |
| One file moves every 2 ms | 1 (17) | 0 (20) |
| 200 files move | 0 (20) | 0 (20) |
| A log grows and rotates, and temporary files come, are renamed and go | 0 (0) | 0 (0) |

## Steady bytes

Where times may hide an edit, a file is read twice and the readings are compared. On FUSE the second bypasses the kernel's cache. A FUSE server's own cache of data can't be bypassed.
Doing that only for recently changed files was rejected, since the times are what is in doubt.

For a mapped page that the disk is writing, `SYNC_FILE_RANGE_WAIT_BEFORE` would do. But it reports a write error to the backup, and a database that opens the file later then never hears of it.
So the backup asks `cachestat` whether any page is still dirty. If one is, it compares, and reads the file again next time. Where that call is refused, it does so for files that changed in the last five minutes.

## Carrying from the newest snapshot

| Option | Why not, or why |
|---|---|
| The site chooses a better base | A disk's bitmap needs its own base, and the newest snapshot may be the empty one |
| A second pass on another base | A stream can't be read twice, and two files may need two bases |
| A commit with several bases | The gate and the protocol would change, and older sites could not take it |
| **Search the dataset's snapshots, and fetch and send again what the base lacks** | It works with any site. The transfer comes once, since the next base has the file |

Snapshots with the same `Unread` count as one, so a file that stays unreadable costs few reads. Another job's version of a folder is used only if this job has none, since it may exclude more.

## Costs

Processor seconds of a backup of unchanged files, as the median of three runs on a loaded machine.

| Source | 18b3fb4c | Now |
|---|---|---|
| 100,000 empty files in 5,000 folders on ext4, quiet | 1.11 | 1.12 |
| The same, with one folder that never rests | 1.00 | 1.34 |
| The same, with that folder on a second disk, so that each file is looked at twice | 1.10 | 1.73 |
| 50,000 files of 2 kB on tmpfs | 1.79 | 3.59 |
| The same with `--trust-times` | 0.46 | 0.53 |

On FUSE each file also crosses the network twice.

## What was left

- On ext4 with `fast_commit`, e2fsck failed to replay the journal after a simulated power cut, and a restore of 1,400 files was gone. So were those of a plain program that synced each file and folder. The kernel's replay gave all of them.
- A source that is named through a symlink, which is pointed elsewhere during the backup, is saved with the files of both folders, as a replaced folder is.
- A second restore writes a hard-linked file anew if the snapshot has more names for it than it had links. It fetches nothing.
- NFS, SMB and a real automounter were not tried.
