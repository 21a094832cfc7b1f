# A domain that shared a disk with a running one was never backed up

**Found by** a model that wrote none of the code.

**Showed as** exit 1, and a crash of libvirtd 9.0.

**Cause.** Only `--qemu` left out such a disk. A stopped domain left out only a disk that was cut short.

**Fix.** A stopped domain leaves out and names any disk that can't be opened. A running one leaves out a shareable file or device that a second process writes. A writer on another host still fails the whole backup.

**Test.** `TestBackups/a_disk_that_two_domains_share`.

**Cost.** None.
