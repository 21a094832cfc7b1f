# `restore` deleted or replaced the overlay of a running guest

**Found by** a model that wrote none of the code.

**Showed as** exit 0, and a server that confirmed writes to a file with no name.

**Cause.** A restore of files spared only the disks of QEMU and of loop devices.

**Fix.** It also spares what Meshvault has locked.

**Test.** `TestBackups/an_overlay_in_use`.

**Cost.** None.
