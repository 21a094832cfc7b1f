# `restore` in a container replaced the disk of a guest outside it

**Found by** the developers, from the known issues.

**Showed as** exit 0, and a guest that wrote to a deleted file.

**Cause.** Only the processes in sight were searched.

**Fix.** QEMU's locks in `/proc/locks` count too. That list has other device numbers than `stat` on Btrfs, where only the search helps.

**Test.** `TestBackups/a_renamed_QEMU`.

**Cost.** None.
