# `--scratch` holds an encrypted disk's blocks in the clear

**Found by:** A model that wrote none of the code.

**Kind:** security

**Showed as:** What the guest overwrote during a backup lay unencrypted in the scratch folder.

**Cause:** QEMU copies the guest's bytes, and the scratch image had no encryption.

**Fix:** The scratch image of a disk that QEMU encrypts is encrypted with LUKS, under a random key that is never stored. Under libvirt, the key is an ephemeral, private secret.

**Test:** `TestBackups`: `an encrypted disk` and `an encrypted domain`.

**Cost:** QEMU takes some seconds to make each such image. libvirt makes it while the guest is frozen. Encryption below QEMU, such as dm-crypt, is not seen.
