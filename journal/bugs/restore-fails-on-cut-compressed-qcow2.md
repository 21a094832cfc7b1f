# `image restore` could not mend a compressed qcow2 file that had lost its end

**Found by** a model that wrote none of the code.

**Showed as** "the server closed the connection", with the advice to run the command again, which failed in the same way.

**Cause.** The restore reads its target to compare it, and QEMU can't unpack a cluster that has lost its end. `qemu-nbd` 7.2 hangs up if a read that it may split fails. It also reads such a cluster to write a part of it.

**Fix.** The restore asks its own `qemu-nbd` for each read in one part, and so gets an error in reply. It then fetches that piece of 4 MiB, zeroes it, and writes it anew. An image with subclusters needs a trim before its last cluster can be zeroed.

**Test.** `TestASavedDisk/mends_a_cut_compressed_image`. A script also mended 36 of 36 files, with six sets of options and six lengths of cut.

**Cost.** Holes amid a qcow2 target's data cross the local socket as zeros.
