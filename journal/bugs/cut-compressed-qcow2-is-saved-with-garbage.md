# A cut compressed qcow2 file was saved with bytes that it never had

**Found by** a model that wrote none of the code.

**Showed as** exit 0, for about a third of the images that lacked their last few KiB.

**Cause.** Deflate may take the zeros that QEMU reads past the end for data. `qemu-img check` passes such a file, and `qemu-img map` gives no offset for a compressed cluster.

**Fix.** The backup reads the L2 tables, and unpacks each compressed cluster that may reach past the end.

**Test.** `TestBackups/a_cut_compressed_image`.

**Cost.** A stopped image's tables are read once more, which is 128 MiB for each TiB.
