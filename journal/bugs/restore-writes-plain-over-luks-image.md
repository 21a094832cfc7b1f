# `image restore` wrote plain bytes over a LUKS image

**Found by** a model that wrote none of the code.

**Showed as** exit 0, no key slots, and the guest's data in the clear.

**Cause.** The list of image formats lacked LUKS and Parallels.

**Fix.** It has them.

**Test.** `TestBackups/a_guest_that_writes_a_header`.

**Cost.** A raw disk that its guest has encrypted whole needs `--format raw` too, if its keys have changed.
