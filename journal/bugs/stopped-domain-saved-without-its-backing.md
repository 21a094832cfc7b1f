# A stopped domain's backup leaves out a backing file that only its definition names

**Found by:** A model that wrote none of the code, testing disk images.

**Kind:** loss

**Showed as:** No fault. The definition's `<backingStore>` differs from the image's header, as after `snapshot-create-as --reuse-external` onto a file that was made without `-b`. The domain is off at backup time. The backup exits 0 with no warning, and 3,840 of its 4,096 blocks differ from what the guest sees: it has only the overlay. The same domain is saved right while it runs.

**Cause:** `internal/host/qemu/domain.go` passes on only the top file's path and format, so qemu-nbd follows the header. libvirt follows the definition, which is parsed (virsh.go, layerXML.Backing) but not used here.

**Fix:** qemu-nbd is given the definition's chain, and follows headers only where that ends open.

**Test:** `TestBackups`: `the chain of the definition`.

**Cost:** None.
