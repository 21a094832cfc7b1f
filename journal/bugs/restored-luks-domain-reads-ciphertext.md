# A domain with a LUKS disk, brought back as the manual said, read its ciphertext

**Found by** a model that wrote none of the code.

**Showed as** a guest whose disk was the LUKS container, so that it could overwrite its keys.

**Cause.** [An earlier fix](restored-domain-shows-old-backing-file.md) cut `<encryption>` and `<slices>` out of the saved definition, along with the chain. That fits a new, plain file, but not a disk that is restored in place.

**Fix.** The definition keeps both. The first fix changed only the manual, and stopped nobody who mixed the two ways.
No definition fits both kinds of target, so I tried each mix under libvirt 9.0, and chose the one whose mistakes show:

| Definition | Image | The domain |
|---|---|---|
| Without `<encryption>` | Raw LUKS | Starts, and reads ciphertext |
| With `<encryption>` | Plain raw or qcow2 | Does not start |
| With a slice at an offset | New raw or qcow2 file | Does not start |
| With a slice at an offset | A device, written from its first byte | [Starts, and reads shifted bytes](sliced-device-restored-in-place-reads-shifted-bytes.md) |
| Without a chain | Overlay of a LUKS file, raw or qcow2 | Does not start |
| Without a chain | Overlay of a slice | Finds the slice in the header |

The chain is still cut. It would show old blocks through a new overlay that is restored over NBD.

**Test.** `TestADefinitionLosesOnlyTheWrappingsOfSavedDisks`, and `TestBackups/an_encrypted_domain`.

**Cost.** Whoever restores such a disk into a plain file must delete the element.
