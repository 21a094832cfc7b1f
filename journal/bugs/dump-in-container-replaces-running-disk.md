# `dump --target` in a container replaced a running guest's disk

**Found by** a model that wrote none of the code.

**Showed as** exit 0, and a guest that wrote to a deleted file.

**Cause.** The check looked only at the processes that it could see. `dump` takes no lock on a file that it replaces.

**Fix.** The check also asks the file for QEMU's locks, or `/proc/locks` if it may not open the file.

**Test.** `TestBackups/a_guest_outside_the_container`.

**Cost.** One more `open`.
