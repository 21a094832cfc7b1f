# Never drop what was read

This replaces [the rule for contested names](contested-names.md) and [the hearing of reads](reads-before-deletions.md).

## The problem

A name has room for one file. When the second look found another file under a saved name, the backup guessed which to drop, and listened to the kernel to guess better: fanotify, inotify, renames, reads and deletions.
Each round of testing found a program or a file system that it did not hear. Release 0.5 knew of eight ways to lose a saved file with exit 0, and three false alarms.

## Options

| Option | Result |
|---|---|
| Listen, and exit 3 in doubt (0cc2512b) | Of 3,000 random histories, 225 lacked a file and 1,347 exited 3 |
| Take a file system snapshot by default | ext4, NFS and containers need a rule anyway. The first trial on btrfs gave three faults of its own |
| Keep both, and let the earlier file keep the name | In 14 of 200 histories, a file that was still in the sources was saved only as displaced |
| Keep both, the earlier one beside the newcomer under a made-up name (d738c280) | No file was missing, and none exited 3. In 2 of 3,000, a file that was still in the sources was saved only as displaced, so a plain restore must write those |
| **Keep both, the earlier one in one folder of the snapshot** (30779f5d) | The same, and see below |

Keeping both had been rejected once, because every restore would have stray files. They are now in one closed folder, where no `conf.d/*` reads them.

## Where a displaced file lies

Beside the newcomer is simplest for the backup, and worst for everything else. Every reader must hide or move the made-up names, and release 0.5 can't. A name of 255 bytes has no room for a suffix.
The entries wait in memory until their new names come up in order. And a restore of a path inside a replaced folder does not find the earlier version.

One folder in the root, with the old paths below it, has none of these faults. `ls`, mounts, the console and release 0.5 show it as it is. `manifest.Compare` skips it, which hides it from `diff`, `latest` and `restore-hosts` in one place.
A sweep builds it from the bottom up beside the folders that it amends, so it holds one open node for each level. A path that is displaced twice goes into two numbered generations, and no name changes.

## What it gains and costs

- The backup and its scanner are about 1,700 lines shorter. Other programs no longer pay for events, and root and other users get the same result.
- `TestATreeThatChangesDuringItsBackupLosesAndExposesNothing` accepts no warning as an excuse, and demands every file that was read. It passes 3,000 seeds, as do the chains of renames. If the earlier file is dropped, 121 of 200 seeds fail.
- A backup of 25,000 unchanged files takes as long as before: 0.19 s of CPU (0.15 to 0.22), against 0.19 s (0.18 to 0.21), in five alternating runs on a busy machine. An earlier trial of the first design had 0.26 against 0.36 s.
- A live server's restore usually has one more folder, with its rotated logs and replaced state files, even if they were also saved under their new names.
- A replaced folder is read again whole. Swapping one of 25,000 small files took 1.1 s of CPU and 131 MB in all.
- One alarm is gone. A file that is renamed ahead of all five looks gave exit 3 on a local disk, and now gives `busy` with its folder named. Neither saved the file, and the alarm alone would keep about 700 lines.
- A snapshot that is over 4,094 folders deep has no room for two more levels. It keeps the earlier file, and exits 3.

## Wrong guesses

- Leaving displaced files out of a snapshot's totals was not enough. The comparison that looks for ransomware reads the trees, so it missed an attack that ran during the backup, and took the next night for a loss. It now compares the trees without that folder.
- The first design never saved again a swapped folder that lay inside one source and led to another, and exited 0. Such a folder is now saved again, or merged if a stream is stored in it.
- The first design let later sweeps take only newcomers that look old. Without birth times an edited file looks new, so they now pass over only what is surely new.
- The property test at first took the file that is now at a path for the one that was read there. In 6 of 3,000 seeds the backup was still in a folder that had left that path.
