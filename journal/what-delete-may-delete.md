# What `--delete` may delete

## The problem

`--delete` concludes from a name's absence in a snapshot that the file is unwanted. That is wrong if the backup read another folder than the one that is at the path now.
A snapshot marked each mount point, with the folder's path inside its file system. Any whole disk then passed for any other, as did two disks with the same folder bound,
and any two bind mounts without `/proc`. `delete-on-look-alike-disk.sh` swaps two such disks, and fails under that rule.

## Options

| Rule | Verdict |
|---|---|
| Never enter a mount unless it is named | Simplest, but `restore latest:/home --target /home --delete` would need an option on most servers. People would always pass it |
| Enter if the disk shares a file with the snapshot | Needs no new field. But it refuses after ransomware, when nothing is shared, and two disks can share a file |
| Compare the folder's inode and time of birth | `mkfs.ext4` gives the top folder inode 2 and a time in whole seconds. Used only on macOS, and only with nanoseconds |
| **Compare the folder's inode and its file system's identity** | Chosen |

Only the last was built for Linux. It replaces four guesses in `--delete`: whether a path within a file system vouches for another, whether a volume was bound from under a mount point,
which of two disks behind a symlink was meant, and whether a source in an old snapshot was a disk. The overlay of jobs in `restore-hosts` still uses the paths.

`statfs` gives a lasting identity on ext4, btrfs and ZFS, and one for each tmpfs. On XFS it gives the device number, which the next disk in that slot gets, so XFS is asked for its UUID. Tests cover ext4, XFS, btrfs and tmpfs.

## The cost

`--delete` now deletes nothing on a replaced disk, on NFS and other file systems without an identity, and on any mounted disk with a snapshot of an earlier release.
I considered letting an old mark of a whole disk vouch for any whole disk. But a stray file can be deleted later, and a deleted one can't be brought back. `--trust-mounts` lets the user supply the knowledge.

At first that was a warning with exit code 0. A model that wrote none of the code pointed out that a script which cleans up after ransomware would then succeed and leave every encrypted file,
and that a new, empty disk got the warning for nothing. So on such a disk `--delete` still looks, and the restore exits 1 only if it finds something. Where the backup saw no disk, or another
folder of one, nothing was ever deleted, and that stays a warning.

A block-for-block clone has its original's identity, and passes for it.

## Carried entries

An entry that a backup could not read, and carried forward, says nothing of what is there now. So `--delete` does not enter it, and a restore writes it only where the target has nothing.
`dump` can't know what its output replaces, so it refuses such an entry by name. Where two jobs overlap in `restore-hosts`, the one that read a file last wins.

## Details that the manual leaves out

- A target that is named differently from the saved folder is taken for a copy of it, whichever disk it is on.
- Even with `--trust-mounts`, `--delete` enters no disk where the backup saw none. Snapshots from before 0.3 record no mount points, so only a disk that they name as a source counts. A plain copy of a host, as with `--map-path /snap=/`, shows none of its disks.
- A pattern may spell out a whole path in the snapshot or in the target. If it could be either, it means the one in the snapshot, and `--delete` refuses it.
- If an interrupted restore goes on with another snapshot, only `--delete` removes the `.meshvault-*.part` files of the first.
