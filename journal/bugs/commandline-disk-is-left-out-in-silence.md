# `backup --libvirt` left out a disk from `<qemu:commandline>` in silence

**Found by** a model that wrote none of the code.

**Showed as** exit 0, and a snapshot without the guest's NVMe disk.

**Cause.** Only libvirt's own devices were read.

**Fix.** A writable drive among the arguments is named, and the backup is partial. libvirt has no way to export it.

**Test.** `TestBackups/a_disk_from_the_command_line`.

**Cost.** None.
