# A restore wrote past the end of a slice

A libvirt slice may hold a qcow2 image whose disk is far larger than the slice. Only the image's header kept `image restore` from writing the raw disk at the slice's offset. With that header wiped, it wrote over the slices that follow, and exited 0. So did `dump`, for a slice at the start of a device. A model that wrote none of the code found it.

Both now compare the disk's size with that of the slice, which the snapshot records, and refuse.

`TestBackups/a thin image in a slice` covers it.
