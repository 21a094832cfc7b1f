# Restoring a sparse disk of 2 TiB to qcow2 takes half a minute

**Found by:** A model that wrote none of the code.

**Kind:** regression, still open

**Showed as:** The restore took 28 s, and the file 258 MB.

**Cause:** A restore marks the image's zeros, which needs all of its 4,096 tables. Without the marks, an old definition's backing file shows through.

**Fix:** None. Marking a new file without syncs was tried and taken back. With `qemu-io` alone, that cut 512 GiB from 6.8 s to 1.2 s, but the whole restore still took 27 s and 47 s on a heavily loaded machine. Larger clusters would change how the guest's disk grows, and were not tried.

**Test:** `test/known/clients/sparse-qcow2-restore-writes-every-table.sh`

**Cost:** None.
