# Disk commands exit 0, or overwrite, on mistaken input

**Found by:** A model that wrote none of the code.

**Kind:** wrong answer

**Showed as:** Each of these:

- `--libvirt '' PATH`, `--qcow2 '' PATH` and `qemu = ""` saved no disk, and `--before ''` gave the newest snapshot.
- A truncated qcow2 was saved with zeros for its lost end.
- `--qemu-disk` with the node of a file saved the qcow2 container under a `.raw` name.
- `image restore --target -` or `nbd:unix:SOCKET` made a file of that name.
- `image restore --format qcow2` overwrote a device that was too small, and then failed.
- A used qcow2 kept old bytes in the padding of the last sector.

**Cause:** An empty value passed for none, QEMU reads zeros past a file's end, and the other cases had no check.

**Fix:** Empty values, such targets and a truncated image are refused; in a stopped domain the image makes the backup partial. A file's node stands for the image in it. A device's room is measured before an image is made or grown on it. The padding is zeroed.

**Test:** `TestBackups`: `empty values`, `a truncated image`, `the node of a file` and `odd targets`.

**Cost:** One `qemu-img check` for each qcow2 file of a stopped disk's chain. A loss of less than one cluster does not show.
