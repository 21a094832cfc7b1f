# After `kit rebuild-site`, a mount point was taken for a new disk

**Found by** a model that wrote none of the code, from reading it.

**How it showed.** A site came back from its disks before the second disk of each node was mounted. It gave up 12 packs unasked, and confirmed a backup into the bare mount points. Mounting the disks hid that backup.

**Cause.** The list of disks had gone with the data folder, and the note of mounts with the old configuration. So an empty folder was labelled at once.

**Fix.** If a node with an empty data folder finds its label on one disk, its empty folders count as replaced disks. Those are used only once no pack is unreadable, or after `disk accept-loss`. To keep the note across a rebuild would not have helped a new machine.

**Test.** `TestWithNoNoteOfMountsAnEmptyFolderBesideAUsedDiskIsNotTakenForNew` in `internal/site/shard`.

**Cost.** Such a node uses a disk that really is new a few seconds later. Where parity covers the late disks, their mount points are still taken for new.
