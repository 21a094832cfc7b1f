# Who may write to a disk, and which disk a guest has

A tester administered the guests that earlier tests had left alone, and found 18 bugs. In four, Meshvault wrote into a disk in use. Most took a name for the thing that it named. No option below was timed: each was judged by the cases that it gets wrong.

## Is the disk in use?

| Option | Misses |
|---|---|
| QEMU's byte locks and `O_EXCL`, as before | A QEMU with its own /dev, which is libvirt's default; loop devices; `locking=off` |
| A lease on the file | Devices. It also names nobody. |
| Any process that has it open | Nothing on this host, but it refuses for udev and multipathd |
| **Writers, lock holders, QEMU, mounts and stacked devices, by where their bytes lie** | Other hosts, and processes outside the caller's container |

[A lease has since replaced this search](proof-of-idleness.md). A lease as a last resort would find a writer in another container that takes no lock. It was not built then: only the file's owner or root may take one, NFS refuses it for idle files too, and the caller's own descriptors count.

The locks stay, since they also keep a later user out. Where another host may be the user, a backup writes nothing and reads all.

## What is a disk called?

A node's name changes with each snapshot or mirror. A note in QEMU of the first name would have renamed nothing at the upgrade, but a move before the first backup after a restart defeats it. So the device's ID is the name, and only a device with no ID gets the note.
The renaming would itself have left `latest` of the old path stale, so the first backup under the new name leaves a symlink there.

## Which chain?

The first idea was to save each disk with an empty `<backingStore/>`. That is wrong after a restore in place, which compares through the header's backing file and so leaves blocks there. With no element, libvirt reads the header as the restore did.
Merging the running disks into the inactive definition would need their controllers and free addresses too. So the whole running definition is saved where the disks differ.

A backing file's time of modification can be set back, so its time of change counts too. To distrust every file that has changed since QEMU began would mean a full read each night after an external snapshot. Tying such a state to that run of QEMU costs one.

## What does a served disk owe its guest?

To write a block's state at once is unsafe in a power cut, and to sync before each costs a sync for each new block. A second set of states, valid for one boot, costs neither.

A pin lapses after 30 seconds, and a guest can't start over as a restore can. A longer lease would still let a timer free the data. A copy into the overlay fails just when the server is cut off. A row at the site with no lease, which holds the snapshot until its server is done, kept the data in a test on real processes.
But a server that dies for good then holds back its snapshot until `trash empty`. The simulation abandons its servers and demands the space back, so 4 of 4 seeds of the world `images` failed. The row was taken back, and this is still open.
