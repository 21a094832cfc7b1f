# A sliced disk that is restored straight onto its device reads shifted bytes

**Found by:** A model that wrote none of the code, testing recent fixes.

**Kind:** wrong answer

**Showed as:** A disk is a slice at 1 MiB of a device. After `image restore --target DEVICE`, the saved definition starts, and the guest reads 768 of 1,024 blocks wrong. The manual says to restore such a disk through `qemu-nbd`.

**Cause:** The definition keeps `<slices>`, as release 0.4 did. The restore writes from the first byte, and a device stays long enough for the slice.

**Fix:** The disk's entry records the slice. A restore writes at its offset in a device, or in a file that reaches to its end, and says so. `dump` refuses a device. Cutting `<slices>` [was tried](restored-luks-domain-reads-ciphertext.md), and shifts the bytes for whoever does restore into the slice.

**Test:** `TestBackups`: `a sliced device`.

**Cost:** To put such a disk at the start of a device takes `--offset 0`. Snapshots from release 0.5 record no slice, so they need `--offset` to be given.
