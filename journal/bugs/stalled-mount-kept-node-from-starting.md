# A mount that had already stalled kept its node from starting

**Found by:** A model that read the code.

**Showed as:** A node with a `--disk` on a mount that answered nothing never opened its port, although its other disks worked.

**Cause:** A disk's watchdog was only wound once the node had read all its disks, and some looks at the start went past it. The note beside node.toml waited for each disk as well.

**Fix:** The watchdogs run while the disks are opened and read. All disks are first asked at once, so that several stalled ones cost one wait. The note keeps a disk's last mount until the disk answers.

**Test:** `TestANodeStartsBesideAMountThatHasStalled`. On real processes, with a FUSE mount that has no server over one of a node's two disks, the site was healthy 61 s after the node's start.

**Cost:** Such a start takes a minute. A node still refuses to start with a failed disk that it has never had. An empty site with no other site still waits for the disk before it forms, since the disk may hold its data.
