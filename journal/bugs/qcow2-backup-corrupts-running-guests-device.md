# `backup --qcow2` writes into the device of a guest that libvirt is running, and breaks its image

**Found by:** A model that wrote none of the code, testing disk images.

**Kind:** loss

**Showed as:** A slip, or a machine that is started at the wrong time. The qcow2 disk is a device, which `--libvirt` refuses while the domain is off, so the job uses `--qcow2 /dev/...`. One night the domain runs. libvirt has its default settings. Exit 0. The backup puts its bitmaps into clusters that the guest's QEMU believes are free. After the guest's next write, the image as it is on the device, and as a power cut would leave it, does not open. In one run with a clean shutdown, QEMU rewrote the header and the disk was whole.

**Cause:** `internal/host/qemu/file.go`: "QEMU's locks keep machines off it". They are on the device's node, and libvirt gives each QEMU a /dev of its own. `openStopped` refuses devices (`domain.go`), but `OpenFile` does not.

**Fix:** A backup refuses a disk that has a writer. It writes no bitmap to a device, or on a file system that is not known to share its locks.

**Test:** `TestBackups`: `no writer touches a disk in use`, and `a qcow2 image on a device`.

**Cost:** Such an image is read whole each time.
