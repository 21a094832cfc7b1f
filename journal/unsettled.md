# What a site does while its disks take nothing

These faults were looked at again and left. The options were judged on paper, unless it says otherwise.

## A delete on brimful disks could be undone

It is now [recorded in a reserve, or refused](confirm-what-is-recorded.md#deletes).

## A backup can be listed twice

A commit's record [waits 2.5 s for the disks](bugs/lost-data-folders-save-a-backup-twice.md). A log is sent in order, so to wait for ever would also hold back the site's word that it has lost a snapshot, just when its disks fail. Other sites would then count on a copy that is gone. It would also hold back the seals of bucket writes that were confirmed before the disks failed. A second listing is the smaller harm.

The site can't know of the first commit while it is cut off, and must take the retry. The host has missed a confirmation, for which [the promises](../docs/promises.md#3-snapshots-made-apart-are-all-kept-and-the-catalogs-agree) allow a second snapshot.

## An archive with two leftovers is refused

Two stopped exports of release 0.4 can leave a volume and a list that the label does not count. A finished export under an older label looks the same, and overwriting that would lose snapshots. So the export keeps the files, and says what to do. This release's exports leave only one kind.

A killed export often ends between two packs, so its volume looks whole, and a copy of the folder changes the files' times. Only a walk of the list's snapshots through the counted volumes could tell the two apart. That was not built.

`storage/archive-with-two-leftovers-is-refused` shows it.

## A node whose disks take no writes counts as one of the two

In a site of three, only the other two nodes' disks then have a backup, and losing both loses it. So the stronger promise needs the site to refuse all backups while one disk is full or broken, which is a fault that it must tolerate. A site of six, whose packs have a shard on every node, could keep it only by coding each pack anew before it confirms, the reused ones too.

## Bucket writes through a node of release 0.4

A tester lost the last writes to a bucket when a half upgraded site lost all its data folders. Release 0.4 says that it may lose five seconds of those, since the node that answers the client does not wait for the disks.
With one or two old nodes of three, and an old leader, three clients wrote until all nodes were killed and wiped. Through a new node, 0 of 252 writes were lost in six runs. Through an old one, 34 of 110 were lost in two. A new node can't make an old one wait.
