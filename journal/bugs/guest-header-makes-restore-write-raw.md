# A guest could make `image restore` write raw over its qcow2 image

**Found by** a model that wrote none of the code.

**Showed as** a guest that then read a file of the host, which its own header named.

**Cause.** A target that looked like an image needed no `--format` if the saved bytes looked the same. A guest chooses those.

**Fix.** The exception is gone.

**Test.** `TestBackups/a_guest_that_writes_a_header`.

**Cost.** To put an image that was saved as a plain file back over itself, `image restore` needs `--format raw` if the header has changed.
