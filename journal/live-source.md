# Backing up files that are in use

## The problem

A walk misses a file that moves from a folder it has yet to reach into one it has passed. `restore --delete` then removes the only copy.

The first answer guessed from birth and change times whether that had happened, and then threw the walk away and began again, up to three times. A model that wrote none of
the code kept finding cases, and each fix added a clause that caused the next bug:

- A rename on sshfs moves no time of the file, so it was missed.
- An upload that was renamed in from outside looked like a missed file, and gave exit 3 every night.
- One `cp -p` made a backup read 600 MiB for 300, and the summary showed only the last pass.
- The second walk opened the same window as the first, so a move between disks during it was still lost.

Unchanged files had the same history. Times were trusted except on a list of file systems, and squashfuse and an overlay on tmpfs were not on the list.

Four rules replace all that. [Later work](second-look.md) has changed how a name passes to another file, and what a busy snapshot may lack.

## 1. A sweep that only adds

After the walk, each folder gets one `stat`. If that differs from the one before its listing, the folder is listed again and what the snapshot lacks is saved. What moved during
the walk is found by the sweep, and what first moves during the sweep was saved by the walk. It does not matter where a file came from.

In 30 backups of 6,000 files on ext4, btrfs and XFS, a process moved each file at most once, as fast as it could. About two thirds of the moves crossed disks. Three in ten
replaced another file, three in ten were then edited, and three in ten had their old name taken by a new file.

| | Moves | Files in no place | Backups that exited 3 |
|---|---|---|---|
| Repeated walks (c806e23a) | 117,541 | 252 | 22 |
| The sweep | 32,729 | 0 | 0 |

The old design saw more moves because its backups lasted longer.

### Where the sweep finds what the walk saw

| Option | Why not, or why |
|---|---|
| A table of folders in memory | It grows with the host |
| Edit the uploaded manifest by path | The manifest has no inodes, and the cache would then describe another tree than the snapshot |
| **Read back the draft of the cache** | It already has each entry's inode and the manifest's nodes, on disk, and stays true to the snapshot |

Only the last was built. A backup without a cache now writes a draft too. If the disk refuses it, memory holds 64 MiB. Beyond that there is no sweep, and the backup exits 3 if a folder changed.

### What "only adds" does not cover

- **A name that holds another file** must be read again, or a file that moved onto it is lost. But that takes the earlier file out, which is a removal. If that file was rotated away during
  the sweep, into a folder that was already swept, it moved once and is gone. So a file that was made after the sweep began replaces nothing. If an older file may have taken the name
  after that time, another sweep follows. The fourth is the last, and leaves such names alone. If it has to, the snapshot is [busy](#files-that-move-more-than-once).
- **A folder that replaced another** is merged with it. Replacing it would give a cleaner tree after a deployment, and would lose what had moved out. A folder on another mount than the walk saw is left alone,
  since after an unmount the files under the mount point would replace the disk's.
- **Half a copy.** `mv` between disks may be copying when the walk passes, and finish before the walk reaches the original. The target's folder does not change again. Reading every file that has
  grown would read each log and database twice. So this applies to a file that is under a day old and new since the last backup. It is read again if its time went back, or if it grew and a folder on another disk changed
  during the walk. That is what remains of the old guesses. A wrong yes now costs one file.
- **Cached listings.** On NFS and SMB the sweep asks with `AT_STATX_FORCE_SYNC`. That has not been tried against a real server. sshfs keeps a cache of its own for 20 s, which no call bypasses, so folders on FUSE and
  unknown file systems are marked partial, and `--delete` leaves them alone.
- **btrfs** lists only the entries that a folder had when it was opened, and a rename over a name makes a new entry. A name that is replaced all the time could miss the walk and the sweep.
  inotify used to catch those, one folder at a time, where it was available. A seek renews the limit, so the end of a changed folder is now read again, up to 32 times. With three names of 500
  replaced in a loop, the first listing lacked one without that, and 200 listings were whole with even one more reading.

### Cost

Processor seconds of a backup of unchanged files, on 8 cores, as the median and range of 7 runs. "Busy" renames 100 files a second into 20 folders, or into the one. The machine was loaded by other work, so wall times say little.

| Source | Design | Quiet | Busy | Ratio |
|---|---|---|---|---|
| 400,000 files in 20,000 folders | Repeated walks | 2.53 (2.27-2.64) | 5.91 (5.52-6.49) | 2.34 |
| | Sweep, first version | 2.60 (2.35-3.06) | 2.82 (2.66-3.22) | 1.08 |
| | The same † | 2.87 (2.45-3.23) | 2.99 (2.73-3.29) | 1.04 |
| | Sweep † | 3.08 (2.74-3.24) | 3.17 (2.84-3.56) | 1.03 |
| 300,000 files in one folder | Repeated walks | 1.95 (1.68-2.20) | 6.32 (5.84-6.88) | 3.2 |
| | Sweep, first version | 1.80 (1.57-1.98) | 5.95 (5.65-6.08) | 3.3 |
| | Sweep † | 2.13 (1.90-2.29) | 3.96 (3.71-4.37) | 1.9 |

† The quiet backup also has a few new files to save, which came before it began. It then loads the index of inodes, as the busy one does.

The first version lacked the rule about files made during the sweep, so one state file that was replaced all the time caused the final sweep in every backup.
The sweep costs in proportion to the entries of the changed folders, since each needs a `stat`. A host whose files all lie in one busy folder therefore pays nearly twice for the looking, though not for the reading.
The inode numbers in a listing would be cheaper, but ext4 gives a new file the number of the one that was just deleted. No run took over 196 MB.

### Files that move more than once

No walk can promise these. A file that is never where the backup looks leaves only changed folders behind, as a lock file does. But a backup can prove that it missed nothing:
a file escapes a sweep only by leaving its folder after that sweep began.

| Option | Why not, or why |
|---|---|
| Sweep until nothing changes | It never ends on a busy host |
| Exit 3, or count the snapshot as torn, without that proof | Every host with temporary files or uploads would raise an alert each night |
| File handles, to ask whether a missing file still exists | They need root and Linux, and room in every host's cache. They say nothing of a file that no backup has seen |
| A descriptor for each file | The file that matters is the one that was never opened |
| inotify on the changed folders | It needs Linux, can overflow, and does not see other clients of a file server |
| Carry forward all that has vanished | Deleted files would stay for ever |
| **Mark the snapshot busy without the proof, and exit 3 on evidence** | The mark costs one more kept snapshot for each job. The evidence is an old file that two sweeps found under different new names |

Only the last was built. With 200 files moving among 200 folders, each of 60 backups was whole or exited 3. A quiet host makes no more calls than before. One whose folders changed
during the walk waits 25 ms. It sweeps again while old files keep arriving, or names keep passing to other files.

A model that wrote none of the code timed that on one folder of 100,000 tiny files, on tmpfs, with up to 100 changes a second. The figures are seconds of CPU in three runs.
The machine was overloaded, and the two programs ran one after the other.

| The folder | c806e23a | Now |
|---|---|---|
| Quiet | 2.5 to 2.7 | 2.3 to 2.4 |
| Temporary files come and go | 2.8 to 2.9 | 2.5 to 2.7 |
| Files are replaced by renaming new ones over them | 3.0 to 3.2 | 4.9 to 5.3, and 8 to 9 s of waiting in place of 2 to 3 |
| Old files are renamed, each once | 5.4 to 6.0, exit 3 | 5.5 to 5.8, exit 0 |

It also found that a backup which saw a file keep moving counted that file as dropped. So a host whose files always move expired nothing: `--keep-last 2` kept 11 of 11 snapshots,
where c806e23a kept three. Such a snapshot is now only partial, and three stay, among them the last complete one.

A busy snapshot with no evidence can still lack a file. A policy then keeps the last snapshot that is not busy, which need not be the last that has that file. To promise more, a host that
is always busy would have to keep every snapshot.

At first `--delete` left only the folders that had changed during a sweep. But the missed file can move on to a quiet folder, and a restore then removed its only copy. Now `--delete` of a busy
snapshot removes nothing, and names what it leaves. Deleting only files born after the backup was
considered and not built: a snapshot has the site's time and not the host's, and a move between disks gives an old file a new birth time. The cost is that a host which is always busy must remove
the named files itself, or restore into an empty folder.

The missed file can also move into another job's sources. `restore-hosts` puts a dataset's jobs back as one whole, and spared only the sources of a newer busy job that overlapped. So it deleted a file that
had been in the dataset all along. Now no job deletes if one of them is busy.

A `restore --delete` of the other job alone still removes the file, and no rule that I found should stop it. That snapshot is right: the file was not in its sources then, and came later.

| Rule | Why not |
|---|---|
| Delete nothing if any job of the host has a busy snapshot | The mark does not tell. A file that moves once, after the backup of its new folder and before that of its old one, is in neither snapshot, and neither is busy |
| Delete only files that were born after the snapshot | A move between disks gives an old file a new birth time, so it looks exactly like a new file. Ransomware that renames in place would be spared |
| Delete only what some snapshot has | The files that `--delete` is there to remove are mostly in none |

That rule showed that a quiet source could be marked busy: `mkfs` stamps `lost+found` in whole seconds, and such a time proves nothing until it is 3 s old. If that is all that the first sweep
has against a source, the backup now waits 3 s and sweeps again.

## 2. Times count only where they are known to

The list is now of the file systems that keep times, so an unknown one costs reading and never an edit. An overlay does not say what is beneath it, so it is read every time. That also ends the
`fdatasync` of each fresh file there: 5,000 files caused about 1,900 flushes, and now none. A backup inside a container reads more than before, unless it has `--trust-times`.

## 3. A changing file is read once more

The allowance is 256 MiB and 4% of the bytes read so far, for the whole backup. A limit for each file would let a thousand busy tables double the night. A SQLite database of about 100 MB that took
one transaction in each of three backups was torn in all three, and is now whole in all three.

## 4. What cannot be read is carried forward

Retention used to work out which old snapshot still had an unreadable folder, and lost the trail at a rename. The host knows more: it has the inode, and can copy the base's entry.

- The old folder that serves for deltas may only resemble the new one, as `day-1` does `day-2`. Nothing is carried from such a folder.
- The host cannot send what it cannot read. If the site has lost a chunk of a carried entry, that entry is left out, or no backup would ever commit.
- An import carries nothing, since its base may be from a later date.
- Where the base may have something that cannot be carried, as after a rename with a lost cache, the snapshot counts it as dropped, and retention keeps the one before.
- The site does so too if the base is not the job's last snapshot. At first that kept every snapshot of an always partial host that alternated between lagging sites. So each record has a hash of what was omitted and carried,
  and a predecessor with the same hash needs no keeping. A host with no cache and a new unreadable file every night still keeps them all, since each such file may be a renamed one.
- A recovery kit is edited out of a carried folder. The host fetches the base's `root.pem` to recognise it.

## Left out by default

proc is recognised by its type, also when it is named as a source, because `backup /*` names it. A recovery kit is recognised by its root key, and not by a marker, so that existing kits are too.
Only the kit's own three entries are left out, since `init --out .` may have put them into a home folder.

## An independent check

A model that wrote none of the code tried to break these rules, and ran the same cases with c806e23a where that could differ.

| Case | What happened | Now |
|---|---|---|
| `mv current archive/last; mv next current` during the sweep | The new folder's files kept their change times, so they replaced the earlier ones with no final sweep | A folder passes the time of its arrival on to all inside it |
| Chains of renames, each onto a name just left | 114 of 1,250 seeded runs lost a file. A move within one clock tick before the final sweep counted as made during it. The test of that case had slept for a tick | The final sweep waits for a tick. None of 2,500 runs loses a file |
| A file is saved at one site, and is unreadable when the host fails over, or backs up with another cache | The older version was carried, and a policy expired the newer. c806e23a kept it in the case of the cache | The site counts all omissions as dropped unless the base is the job's only predecessor. After a partial backup, it offers the job's newest as the base |
| `latest:/PATH`, where one job carries the path and another has read it since | March's copy and exit 1, where c806e23a gave June's | The later reading wins, by the sites' clocks |
| A new `--exclude '*.key'` while a source is missing | The key was carried for ever | It is edited out of the carried folder. For 10,000 folders that took 14 s more, once |
| An unreadable file moves into a new folder | It was dated 1970, and its old content had the time of a later edit | It keeps the base's date |
| 200 files move among folders all the time | Up to 30 are missing, with exit 0. c806e23a lacked 64, but exited 3 | See [above](#files-that-move-more-than-once) |

These held: hard links across a carried and a live folder, wildcards behind an unreadable folder, three restores of two versions into one target, and copies of a recovery kit under other names.
Carrying 400,000 files took 44 MiB, and restoring them 220 MiB.

| Test that was changed or deleted | Verdict |
|---|---|
| `TestWhatKeepsMovingIsReported` | It had no successor. `TestFilesThatKeepMovingMakeTheSnapshotPartial` is one |
| `TestAFolderThatKeepsBeingReplacedIsReported` | It had no successor. `TestAFolderThatKeepsBeingReplacedIsPartial` is one |
| The tests that counted passes | As strict: their successors count the bytes read, or compare the whole tree |
| The tests of inotify | Their successor runs on a real btrfs, and so only as root |
| `TestAFolderThatIsReplacedIsSavedWhole` | It no longer checks the time of a folder that only leads to a source, which nothing promises |
| `TestFileChangesWhileItIsRead`, `TestFailOverHalfWay`, `restore-unread.sh` | As strict |
| `restore-late-failure.sh`, `restic.sh`, `TestWithoutMarksDeleteEntersOnlyADiskThatIsASource` | Stricter |

## Details that the manual leaves out

- Without its cache, a backup can't tell a new unreadable file from a renamed one. Retention then keeps that snapshot and the one before, until a backup reads everything.
- New exclude patterns and size limits apply inside a carried folder. If they take out more than about 20,000 entries at once, the folder is no longer carried.
- `ls` and `find` give a carried file's date, and `diff` shows `?`. A mount and an archive have it, with a warning. `dump` refuses it by name.
- Moved folders are recognised among the first million files and folders, and are otherwise read again.
