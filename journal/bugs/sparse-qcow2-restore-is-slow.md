# Restoring a sparse disk of 2 TiB to qcow2 takes half a minute

**Found by:** A model that wrote none of the code.

**Kind:** regression

**Showed as:** The restore took 28 s, and the file 258 MB.

**Cause:** A restore marks the image's zeros, and QEMU syncs the file for each of the 4,096 tables that this needs.

**Fix:** A new file's zeros are marked without syncs, and the file is synced once. The tables stay: without them an old definition's backing file shows through, and larger clusters would change how the guest's disk grows.

**Test:** None for the time, which depends on the machine. `the chain of the definition` checks the marks.

**Cost:** One more run of `qemu-nbd` for a new file.
