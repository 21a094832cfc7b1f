# What a site does while its disks take nothing

These faults were looked at again and left. The options were judged on paper, unless it says otherwise.

## A delete on brimful disks can be undone

Each copy of the catalog has 128 KiB to 1 MiB set aside. Once another program has filled every disk and that room is used up, no disk can record a delete. In one run, 52 of 60 such deletes were undone when the site lost all its data folders.

The manual promises both that deletes work then, and that confirmed writes come back from the disks. No finite reserve keeps both. To refuse the deletes would bring back [an earlier bug](bugs/full-site-refuses-deletes-after-a-while.md), which takes only one fault, while this takes two and loses no object. The 300,000 deletes that may wait would need 128 MiB set aside in every copy, and more if they come singly.

The refusal was then built, in 30 lines: such a delete took effect, and was answered with 503 after 10 s. The earlier bug's script then had none of its 100,000 deletes confirmed, so the change was undone.
A reserve that is set aside on each disk would only move the point at which one of the two promises breaks. It would also have to hold a new base beside the old copy.

`storage/delete-on-brimful-disks-is-undone` shows it.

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
