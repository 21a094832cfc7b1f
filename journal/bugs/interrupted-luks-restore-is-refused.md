# An interrupted restore of a LUKS disk or an image file could not be repeated

**Found by** a model that wrote none of the code.

**Showed as** a demand for `--format`. [A fix](guest-header-makes-restore-write-raw.md) caused it.

**Cause.** The half-written target looked like an image.

**Fix.** A target whose first block equals the saved one is a copy, unless it is qcow2 of just the saved size. A guest can then change nothing in the header.

**Test.** `TestBackups/a_restore_of_an_image_is_repeated`.

**Cost.** None.
