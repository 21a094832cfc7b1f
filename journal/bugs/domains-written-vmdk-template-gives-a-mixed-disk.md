# `--libvirt` misses a write to the extent of a VMDK backing file

**Found by:** A model that wrote none of the code, testing recent fixes.

**Kind:** wrong answer

**Showed as:** The flat extent under a running domain's overlay is written during its backup, which exits 0 with a disk of no one moment.

**Cause:** Only the headers of qcow2 images were read, so only the VMDK's descriptor was watched.

**Fix:** Those of VMDK backing files are read too.

**Test:** `TestTheExtentsOfADomainsBackingFileAreWatched`.

**Cost:** One run of `qemu-img info` for each such file.
