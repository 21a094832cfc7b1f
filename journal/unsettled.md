# What a site does while its disks take nothing

Three faults were looked at again and left. The options were judged on paper.

## A delete on brimful disks can be undone

Each copy of the catalog has 128 KiB to 1 MiB set aside. Once another program has filled every disk and that room is used up, no disk can record a delete. In one run, 52 of 60 such deletes were undone when the site lost all its data folders.

The manual promises both that deletes work then, and that confirmed writes come back from the disks. No finite reserve keeps both. To refuse the deletes would bring back [an earlier bug](bugs/full-site-refuses-deletes-after-a-while.md), which takes only one fault, while this takes two and loses no object. The 300,000 deletes that may wait would need 128 MiB set aside in every copy, and more if they come singly.

`storage/delete-on-brimful-disks-is-undone` shows it.

## A backup can be listed twice

A commit's record [waits 2.5 s for the disks](bugs/lost-data-folders-save-a-backup-twice.md). A log is sent in order, so to wait for ever would also hold back the site's word that it has lost a snapshot, just when its disks fail. Other sites would then count on a copy that is gone. A second listing is the smaller harm.

## An archive with two leftovers is refused

Two stopped exports of release 0.4 can leave a volume and a list that the label does not count. A finished export under an older label looks the same, and overwriting that would lose snapshots. So the export keeps the files, and says what to do. This release's exports leave only one kind.

`storage/archive-with-two-leftovers-is-refused` shows it.
